"""Finding the checkpoint of TRL to resume from, and what TRL itself leaves out of it."""

import json
from contextlib import suppress
from dataclasses import asdict
from pathlib import Path
from typing import Any

import msgspec
from transformers.trainer import TRAINER_STATE_NAME
from transformers.trainer_utils import PREFIX_CHECKPOINT_DIR

from rollbook.system import durable, paths

FILE = "rollbook-trl.msgpack"
Layout = tuple[int, int, int]
"""The ranks, each one's rows in a pass, and the passes for each batch of rollouts."""


class Extra(msgspec.Struct):
    passes: int = 0
    position: tuple[int, int] | None = None
    """The epoch, and its passes so far."""
    old_logprobs: dict[str, bytes] = msgspec.field(default_factory=dict)
    """Of each rollout of a batch that is partly learned, under the weights that generated it, as float32."""
    format: int = 1
    """From 2, those are under its id and the digest of its tokens."""
    layout: Layout | None = None
    """Earlier releases left it out."""

    def check_layout(self, now: Layout) -> None:
        """Each rank shuffles its own share of a batch, so other shares would repeat and skip rows."""
        if self.layout and self.layout != now and self.passes % self.layout[2]:
            raise ValueError(
                "This checkpoint is inside a batch of rollouts, which {} ranks with {} rows each learn "
                "in {} passes. Resume it with those, or resume one at a batch's end.".format(*self.layout)
            )


def write(folder: Path, extra: Extra) -> None:
    durable.write_private(folder / FILE, msgspec.msgpack.encode(extra))


def read(folder: Path | None) -> Extra:
    if folder and paths.exists(folder / FILE):
        return msgspec.msgpack.decode((folder / FILE).read_bytes(), type=Extra)
    return Extra()


def step_of(folder: Path) -> int:
    return int(json.loads((folder / TRAINER_STATE_NAME).read_text())["global_step"])


def mark_unfinished(folder: Path) -> None:
    (folder / TRAINER_STATE_NAME).unlink(missing_ok=True)


def replace_state(folder: Path, state: Any) -> None:
    """An evaluation since the folder was written may have found it the best."""
    if state.best_global_step == state.global_step:
        state.best_model_checkpoint = str(folder)
    durable.write_private(folder / TRAINER_STATE_NAME, json.dumps(asdict(state), indent=2).encode())


def last_whole(directory: Path) -> Path | None:
    """The trainer's state is the last file that it writes."""
    steps = {}
    for folder in paths.inside(directory, f"{PREFIX_CHECKPOINT_DIR}-*"):
        with suppress(FileNotFoundError, NotADirectoryError, ValueError):
            steps[step_of(folder)] = folder
    return steps[max(steps)] if steps else None
