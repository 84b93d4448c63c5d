"""A sample's images, as a trainer's processor takes them. Pillow is loaded with the first."""

from base64 import b64decode
from io import BytesIO
from typing import Any

from rollbook.client import RollbookError
from rollbook.trainers.sequences import Sequence

_OF_THE_TEXT = "input_ids", "attention_mask", "token_type_ids", "mm_token_type_ids"


def opened(sequence: Sequence) -> list[Any]:
    return [_opened(url) for url in sequence.images]


def model_inputs(processor: Any, sequence: Sequence, **options: Any) -> dict[str, Any]:
    """Such as `pixel_values`. Raises unless the processor counts their tokens as the engine did."""
    if not sequence.images:
        return {}
    if (token := getattr(processor, "image_token_id", None)) is None:
        raise RollbookError("A sample has an image, and the trainer has no processor for images.")
    message = {"role": "user", "content": [{"type": "image"}] * len(sequence.images)}
    text = processor.apply_chat_template([message], tokenize=False)
    inputs = processor(text=[text], images=[opened(sequence)], return_tensors="pt", **options)
    ours = int((inputs["input_ids"] == token).sum())
    if ours != (engines := sequence.prompt_ids.count(token) + sequence.response_ids.count(token)):
        raise RollbookError(
            f"A sample's images have {engines} tokens, and the trainer's processor gives them {ours}. "
            "Give it the engine's settings, such as the largest size."
        )
    return {name: value for name, value in inputs.items() if name not in _OF_THE_TEXT}


def _opened(url: str) -> Any:
    """As in vLLM, it is turned upright, and what is transparent becomes white."""
    from PIL import Image, ImageOps

    image = ImageOps.exif_transpose(Image.open(BytesIO(b64decode(url.partition(",")[2]))))
    if image.has_transparency_data:
        image = Image.alpha_composite(Image.new("RGBA", image.size, "white"), image.convert("RGBA"))
    return image.convert("RGB")
