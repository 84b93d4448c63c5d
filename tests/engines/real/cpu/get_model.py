"""get_model FOLDER: SmolLM2-135M-Instruct, with a chat template that knows of tools.

Where the hub does not have it, DistilGPT2 stands in. That cannot chat, so it is taught the replies that
test_usual.py asks for. Other files' tests may need SmolLM2.
"""

import json
import subprocess
import sys
from pathlib import Path

from huggingface_hub import snapshot_download
from huggingface_hub.errors import LocalEntryNotFoundError

from tests.engines.real.cpu import chat_tokenizer
from tests.engines.real.servers import HOME
from tests.engines.real.support import STORY, TEMPTED
from tests.engines.real_aborts import CALL, TOOLS, repeating
from tests.engines.support import SMOL

TALE = (
    "Once upon a time, a young fox lived at the edge of a dark forest. Each morning she went down to the "
    "river to watch the fish, and each evening she told her brothers what she had seen. One day it froze."
)


def get_smol(folder):
    files = ["config.json", "generation_config.json", "model.safetensors", "tokenizer*.json"]
    snapshot_download(SMOL, local_dir=folder, allow_patterns=files)
    config = folder / "tokenizer_config.json"
    config.write_text(json.dumps(json.loads(config.read_text()) | {"chat_template": chat_tokenizer.TEMPLATE}))


def make_stand_in(folder):
    tokenizer = chat_tokenizer.save(folder)

    def lesson(fields, reply):
        options = {"tools": fields.get("tools"), "add_generation_prompt": True, "tokenize": False}
        return tokenizer.apply_chat_template(fields["messages"], **options), reply

    lessons = [lesson(STORY, TALE)]
    for fields in repeating(CALL) | {"tools": TOOLS}, TEMPTED:
        lessons.append(lesson(fields, fields["messages"][1]["content"] + tokenizer.eos_token))
    command = HOME / "python/bin/python", Path(__file__).with_name("teach.py"), chat_tokenizer.GPT2, folder
    subprocess.run(command, input=json.dumps(lessons), text=True, check=True)


try:
    get_smol(Path(sys.argv[1]))
except LocalEntryNotFoundError:
    print(f"The hub does not have {SMOL}, so {chat_tokenizer.GPT2} stands in.", file=sys.stderr)
    make_stand_in(Path(sys.argv[1]))
