"""Snapshot ids travel in a checkpoint's metadata, under keys that the client adds and takes out again."""

from collections.abc import Mapping
from typing import Any

IDS, WRAPPED = "rollbook.snapshots", "rollbook.metadata"


def pack(metadata: Any, snapshots: Mapping[str, str | None]) -> Any:
    ids = {rollout: each for rollout, each in snapshots.items() if each is not None}
    if not ids and unpack(metadata)[0] is metadata:  # It reads back as it is.
        return metadata
    plain = isinstance(metadata, dict) and not {IDS, WRAPPED} & metadata.keys()
    return (metadata if plain else {WRAPPED: metadata}) | {IDS: ids}


def unpack(stored: Any) -> tuple[Any, dict[str, str]]:
    """The trainer's own metadata, and the ids."""
    if not isinstance(stored, dict) or not isinstance(ids := stored.get(IDS), dict):
        return stored, {}
    rest = {key: value for key, value in stored.items() if key != IDS}
    return rest[WRAPPED] if rest.keys() == {WRAPPED} else rest, ids
