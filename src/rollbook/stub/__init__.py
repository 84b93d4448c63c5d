"""A stand-in for a GPU model server, with deterministic tokens and tunable latency."""

from rollbook.stub.answers import routed_experts
from rollbook.stub.kept import sampling_mask, top_logprobs
from rollbook.stub.model import Generation, LogNormal, Model, draw_of, generate
from rollbook.stub.template import decode

__all__ = [
    "Generation",
    "LogNormal",
    "Model",
    "decode",
    "draw_of",
    "generate",
    "routed_experts",
    "sampling_mask",
    "top_logprobs",
]
