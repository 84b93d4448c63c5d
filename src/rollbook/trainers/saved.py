"""The file that ties a trainer's checkpoint to one of the ledger's."""

import hashlib
from pathlib import Path
from typing import Any, Literal

import msgspec
from msgspec import Struct

from rollbook import durable, paths
from rollbook.client import RollbookError
from rollbook.trainers.episode import Outcome

FILE = "rollbook.json"


class Progress(Struct, omit_defaults=True):
    """How far a task had come: to an `outcome`, or else to a `snapshot`."""

    digest: str
    rollout: str
    outcome: Outcome | None = None
    snapshot: Any = None


class Saved(Struct):
    format: Literal[1]
    checkpoint: str
    tasks: dict[str, Progress]


class _Name(Struct):
    checkpoint: str


def write(folder: Path, saved: Saved) -> None:
    folder.mkdir(parents=True, exist_ok=True)
    durable.write_private(folder / FILE, msgspec.json.encode(saved))


def read(folder: Path) -> Saved | None:
    try:
        return msgspec.json.decode((folder / FILE).read_bytes(), type=Saved)
    except FileNotFoundError:
        return None
    except msgspec.DecodeError as error:
        advice = "Delete it to resume with its rollouts started again."
        raise RollbookError(f"Cannot read {folder / FILE}: {error}. {advice}") from error


def checkpoints_in_use(directory: Path) -> set[str]:
    files = filter(paths.is_file, (folder / FILE for folder in paths.inside(directory)))
    return {msgspec.json.decode(file.read_bytes(), type=_Name).checkpoint for file in files}


def as_json(value: Any) -> bytes:
    """Arrays and tensors become lists, since trainers' datasets are full of them."""
    return msgspec.json.encode(value, enc_hook=_listed)


def task_digest(task: bytes) -> str:
    """The order of its fields does not count, since a trainer's own checkpoint may change it."""
    return digest(msgspec.json.encode(msgspec.json.decode(task), order="sorted"))


def digest(data: bytes) -> str:
    return hashlib.blake2b(data, digest_size=8).hexdigest()


def _listed(value: Any) -> Any:
    if not hasattr(value, "tolist"):
        raise TypeError(f"A task or a snapshot must be JSON, and cannot hold a {type(value).__name__}.")
    return value.tolist()
