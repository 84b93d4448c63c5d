"""Finding the checkpoint of TRL to resume from, and what TRL itself leaves out of it."""

import json
import pickletools
import zipfile
from contextlib import suppress
from dataclasses import asdict
from itertools import pairwise
from pathlib import Path
from typing import Any

import msgspec
from transformers.trainer import TRAINER_STATE_NAME, TRAINING_ARGS_NAME
from transformers.trainer_utils import PREFIX_CHECKPOINT_DIR

from rollbook.system import durable, paths

FILE = "rollbook-trl.msgpack"
Layout = tuple[int, int, int]
"""The ranks, each one's rows in a pass, and the passes for each batch of rollouts."""
Pace = tuple[int, int]
"""The prompts in each batch of rollouts, and the passes for each step of the optimiser."""
FORMAT = 3


class Extra(msgspec.Struct):
    passes: int = 0
    position: tuple[int, int] | None = None
    """The epoch, and its passes so far."""
    old_logprobs: dict[str, bytes] = msgspec.field(default_factory=dict)
    """Of each rollout of a batch that is partly learned, under the weights that generated it, as float32."""
    format: int = 1
    """From 2, those are under its id and the digest of its tokens. From 3, there is a `pace`."""
    layout: Layout | None = None
    pace: Pace | None = None
    """Earlier releases left these two out."""

    def fitted(self, layout: Layout, pace: Pace, *, skips_data: bool) -> "Extra":
        """With its passes as the resuming job counts them. It raises if prompts would be misplaced."""
        if not self.layout or (self.layout == layout and self.pace in (None, pace)):
            return self
        ranks, rows, every = self.layout
        was = f"{ranks} ranks with {rows} rows each learn in {every} passes"
        if self.pace:
            was += f" ({self.pace[0]} prompts, with `gradient_accumulation_steps={self.pace[1]}`)"
        if self.passes % every:  # Each rank shuffles its own share of a batch.
            raise ValueError(f"This checkpoint is inside a batch of rollouts, which {was}. Resume it so.")
        # transformers finds its place in the data from the number of steps alone.
        same = self.pace and self.pace[0] == pace[0] and self.pace[1] * layout[2] == pace[1] * every
        if skips_data and not same:
            other = (
                ", or with other settings that give a batch as many prompts and steps" if self.pace else ""
            )
            raise ValueError(
                f"Prompts would be skipped or learned twice, since this checkpoint has batches which {was}. "
                f"Resume it so{other}."
            )
        position = self.position and (self.position[0], self.position[1] * layout[2] // every)
        return msgspec.structs.replace(self, passes=self.passes * layout[2] // every, position=position)


def write(folder: Path, extra: Extra) -> None:
    durable.write_private(folder / FILE, msgspec.msgpack.encode(extra))


def read(folder: Path | None) -> Extra:
    if not (folder and paths.exists(folder / FILE)):
        return Extra()
    extra = msgspec.msgpack.decode((folder / FILE).read_bytes(), type=Extra)
    if extra.layout and not extra.pace:
        extra.pace = _pace_in(folder / TRAINING_ARGS_NAME)
    return extra


def _pace_in(arguments: Path) -> Pace | None:
    """From the arguments that transformers has pickled. They are only scanned, as a pickle can run code."""
    with suppress(FileNotFoundError, zipfile.BadZipFile, KeyError), zipfile.ZipFile(arguments) as packed:
        [name] = [each for each in packed.namelist() if each.endswith("/data.pkl")]
        values = [value for code, value, _ in pickletools.genops(packed.read(name)) if "PUT" not in code.name]
        after = {key: value for key, value in pairwise(values) if isinstance(value, int)}
        return after["generation_batch_size"] // after["num_generations"], after[
            "gradient_accumulation_steps"
        ]
    return None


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
