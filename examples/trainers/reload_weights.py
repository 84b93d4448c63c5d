"""Gives weights to a vLLM server on a CPU, where the trainers' own ways, which need GPUs, do not work.

Start the server on this machine, with VLLM_SERVER_DEV_MODE=1, and for vLLM 0.36 VLLM_RELOAD_MODE=layerwise.
On a CPU, vLLM 0.32 does not reload an output layer that is tied to the embeddings. So serve an untied copy of
such a model, which this makes:

    python examples/trainers/reload_weights.py MODEL FOLDER
"""

import json
import sys
import tempfile
from copy import deepcopy
from urllib.request import Request, urlopen

from safetensors.torch import save_file


def post(url: str, body: object = None) -> None:
    urlopen(Request(url, json.dumps(body).encode(), {"Content-Type": "application/json"})).close()


def reload_weights(server: str, tensors) -> None:
    with tempfile.TemporaryDirectory() as folder:
        save_file({name: each.detach().clone() for name, each in tensors}, f"{folder}/model.safetensors")
        post(f"{server}/collective_rpc", {"method": "reload_weights", "kwargs": {"weights_path": folder}})
    post(f"{server}/reset_prefix_cache")


if __name__ == "__main__":
    from transformers import AutoModelForCausalLM, AutoTokenizer

    name, copy = sys.argv[1:]
    model = AutoModelForCausalLM.from_pretrained(name)
    model.config.tie_word_embeddings = False
    model.lm_head.weight = deepcopy(model.lm_head.weight)
    model.save_pretrained(copy)
    AutoTokenizer.from_pretrained(name).save_pretrained(copy)
