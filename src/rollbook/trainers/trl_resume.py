"""Finding the checkpoint of TRL to resume from, and what TRL itself leaves out of it."""

import json
from contextlib import suppress
from dataclasses import dataclass, field
from io import BytesIO
from pathlib import Path
from typing import Any

import torch
from transformers.trainer import TRAINER_STATE_NAME
from transformers.trainer_utils import PREFIX_CHECKPOINT_DIR

from rollbook import durable, paths

FILE = "rollbook-trl.pt"


@dataclass
class Extra:
    passes: int = 0
    position: tuple[int, int] | None = None
    """The epoch, and its passes so far."""
    old_logprobs: dict[str, Any] = field(default_factory=dict)
    """Of each rollout of a batch that is partly learned, under the weights that generated it."""


def write(folder: Path, extra: Extra) -> None:
    torch.save(vars(extra), data := BytesIO())
    durable.write_private(folder / FILE, data.getvalue())


def read(folder: Path | None) -> Extra:
    if folder and paths.exists(folder / FILE):
        return Extra(**torch.load(folder / FILE, weights_only=True))
    return Extra()


def step_of(folder: Path) -> int:
    return int(json.loads((folder / TRAINER_STATE_NAME).read_text())["global_step"])


def last_whole(directory: Path) -> Path | None:
    """The trainer's state is the last file that it writes."""
    steps = {}
    for folder in paths.inside(directory, f"{PREFIX_CHECKPOINT_DIR}-*"):
        with suppress(FileNotFoundError, NotADirectoryError, ValueError):
            steps[step_of(folder)] = folder
    return steps[max(steps)] if steps else None
