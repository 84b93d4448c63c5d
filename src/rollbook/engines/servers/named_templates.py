"""The stop strings of SGLang's own chat templates, as in release 1.0.1.

It adds them only to a request whose messages it renders, so one that goes as ids has to name them. No route
shows them. A Jinja template has none.
"""

import re

from rollbook.wire.parsing.fields import Json

_CHATML = ["<|endoftext|>", "<|im_end|>"]
_MISTRAL = ["[INST]", "[/INST]", "[SYSTEM_PROMPT]", "[/SYSTEM_PROMPT]"]
STOPS = {
    "chatml": _CHATML,
    "chatml-llava": _CHATML,
    "devstral": _MISTRAL,
    "gemma-it": ["<end_of_turn>"],
    "internlm2-chat": ["<|im_end|>", "<|action_end|>"],
    "internvl-2-5": ["<|im_end|>", "<|action_end|>"],
    "kimi-vl": ["<|im_end|>"],
    "llama-2": ["[INST]", "[/INST]", "<<SYS>>", "<</SYS>>"],
    "llama-4": ["<|end_of_text|>", "<|eot|>", "<|eom|>"],
    "mistral": _MISTRAL,
    "qwen2-vl": ["<|im_end|>"],
    "vicuna_v1.1": [],
}
GUESSED = re.compile(
    r"\bpoints\b|moss.*vl|internvl|janus|multi_modality|vicuna|llava|deepseek.*vl(_v)?2|minicpm-?[vo]"
    r"|phi-4-multimodal|phi4mm|deepseek-ocr|unlimited|paddleocr|whisper",
    re.IGNORECASE,
)
"""Given no template, it picks one of its own for a model with such a path or type."""


def stops(options: Json, model: Json) -> list[str] | None:
    """From its `/server_info` and `/model_info`. None if they are not known."""
    if template := str(options.get("chat_template") or ""):
        return [] if template.endswith(".jinja") else STOPS.get(template)
    return None if GUESSED.search(f"{options.get('model_path')}\n{model.get('model_type')}") else []
