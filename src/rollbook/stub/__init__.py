"""A stand-in for a GPU model server, with deterministic tokens and tunable latency."""

from rollbook.stub.model import Generation, LogNormal, Model, generate
from rollbook.stub.template import decode

__all__ = ["Generation", "LogNormal", "Model", "decode", "generate"]
