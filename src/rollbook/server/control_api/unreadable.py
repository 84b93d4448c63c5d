"""A stored row that cannot be read is named in its listing, and does not end it for the other rollouts."""

import logging
from collections.abc import Iterator
from contextlib import contextmanager
from typing import Any

from rollbook.wire.rows import NewerFormat

logger = logging.getLogger(__name__)

UNREADABLE = "unreadable"


@contextmanager
def noting_unreadable(rollout: str, end: dict[str, Any]) -> Iterator[None]:
    """Goes around the decoding of a row, and not its fetching. `end` is the listing's last line."""
    try:
        yield
    except (MemoryError, NewerFormat):  # Another worker, or a later release, can read it.
        raise
    except Exception:
        if rollout not in end.setdefault(UNREADABLE, []):
            end[UNREADABLE].append(rollout)
            logger.exception("A call of rollout %s cannot be read, so a listing lacks its data.", rollout)
