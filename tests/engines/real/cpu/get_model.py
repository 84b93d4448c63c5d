"""get_model.py FOLDER: SmolLM2-135M-Instruct, with a chat template that knows of tools."""

import json
import sys
from pathlib import Path

from huggingface_hub import snapshot_download

folder = Path(sys.argv[1])
snapshot_download(
    "HuggingFaceTB/SmolLM2-135M-Instruct",
    local_dir=folder,
    allow_patterns=["config.json", "generation_config.json", "model.safetensors", "tokenizer*.json"],
)
config = folder / "tokenizer_config.json"
template = (Path(__file__).parent / "tools.jinja").read_text()
config.write_text(json.dumps(json.loads(config.read_text()) | {"chat_template": template}))
