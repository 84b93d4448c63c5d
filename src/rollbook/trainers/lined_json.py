"""The layout of a job's file: one JSON object, with line ends that spare a reader its snapshots.

    {"names":{...},
    "format":6,"checkpoint":"...","tasks":{"a":{"digest":"...","rollout":"...","snapshot":
    {"messages":[...]}
    },"b":{"digest":"...","rollout":"...","snapshot":
    {"messages":[...]}
    }},"step":7}

The first line sums the rest up. From the third on, every other line is one snapshot, which stays encoded. So
no step is long, and a thread that reads or writes lets the agents run. The same object in any other layout,
as from an earlier release or a JSON tool, is parsed whole, and its summary is not trusted.
"""

from collections.abc import Iterator
from pathlib import Path
from typing import Any, TypeVar
from uuid import uuid4

import msgspec

from rollbook.system import durable
from rollbook.trainers.exact_json import check, decode, encode, plain
from rollbook.trainers.snapshot import Snapshot

T = TypeVar("T", bound=msgspec.Struct)

_OPENING, _CLOSING = b'{"names":', b",\n"
"""Of the first line."""
_BUFFER = 1 << 20
"""After each system call the thread must win the GIL back from the agents' loop, which can take 5 ms."""


def write(path: Path, summary: msgspec.Struct, document: msgspec.Struct) -> None:
    """Replaces the file atomically and durably."""
    with durable.replacing(path, buffering=_BUFFER) as file:
        file.write(_OPENING + encode(plain(summary)) + _CLOSING)
        file.writelines(_after_the_summary(document))


def _after_the_summary(document: msgspec.Struct) -> Iterator[bytes]:
    gap, snapshots = uuid4().hex, list[Snapshot]()

    def leave_out(snapshot: Snapshot) -> str:
        snapshots.append(snapshot)
        return gap

    first, *rest = encode(plain(document, leave_out)).removeprefix(b"{").split(f'"{gap}"'.encode())
    yield first
    for snapshot, after in zip(snapshots, rest, strict=True):
        yield from (b"\n", snapshot.json(), b"\n", after)


def read_summary(path: Path, kind: type[T]) -> T | None:
    """None if the file has another layout. It raises ValueError if that line is damaged."""
    with path.open("rb") as file:
        line = file.readline() if file.read(len(_OPENING)) == _OPENING else b""
    return msgspec.convert(decode(line.removesuffix(_CLOSING)), kind) if line.endswith(_CLOSING) else None


def read(path: Path, kind: type[T]) -> T:
    """It raises ValueError if the file is damaged."""
    with path.open("rb", buffering=_BUFFER) as file:
        first = file.readline()
        if not (first.startswith(_OPENING) and first.endswith(_CLOSING)):
            return msgspec.convert(decode(first + file.read()), kind, dec_hook=_encoded)
        outline, snapshots = [b"{", file.readline()], list[Snapshot]()
        for line in file:
            check(line)
            outline += b"%d" % len(snapshots), file.readline()
            snapshots.append(Snapshot(line.removesuffix(b"\n")))
    return msgspec.convert(decode(b"".join(outline)), kind, dec_hook=lambda _, number: snapshots[number])


def _encoded(_: type, value: Any) -> Snapshot | None:
    return Snapshot.of(value)
