"""get_model.py FOLDER: SmolLM2-135M-Instruct, with a chat template that knows of tools."""

import json
import sys
from pathlib import Path

from huggingface_hub import hf_hub_download

folder = Path(sys.argv[1])
names = "config.json generation_config.json model.safetensors tokenizer.json tokenizer_config.json"
for name in names.split():  # By name, since a mirror of the hub need not list a model's files.
    hf_hub_download("HuggingFaceTB/SmolLM2-135M-Instruct", name, local_dir=folder)
config = folder / "tokenizer_config.json"
template = (Path(__file__).parent / "tools.jinja").read_text()
config.write_text(json.dumps(json.loads(config.read_text()) | {"chat_template": template}))
