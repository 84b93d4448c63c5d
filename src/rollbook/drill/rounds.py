"""What the coordinator said of a checkpoint's rounds, which the client only logs."""

import logging
from collections.abc import Iterator
from contextlib import contextmanager

_logger = logging.getLogger("rollbook.timing")


@contextmanager
def collected(checkpoint: str, lines: list[str]) -> Iterator[None]:
    def keep(record: logging.LogRecord) -> bool:
        _, ours, line = record.getMessage().partition(f"/{checkpoint}/")
        lines.extend([line] if ours else [])
        return not ours

    level = _logger.level
    _logger.setLevel(logging.DEBUG)
    _logger.addFilter(keep)
    try:
        yield
    finally:
        _logger.removeFilter(keep)
        _logger.setLevel(level)
