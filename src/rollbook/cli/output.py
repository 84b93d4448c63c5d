"""What commands print: results on stdout, and signs of life on stderr."""

import json
import sys
import threading
import time
from collections.abc import Iterable, Iterator, Sequence
from contextlib import contextmanager
from typing import Any

from rollbook.common.text import plain as plain

FIRST_SIGN_S = 3.0
NEXT_SIGN_S = 10.0


@contextmanager
def working(what: str | None) -> Iterator[None]:
    """Says now and then that a block is still running. `None` is for one that shows its own progress."""
    done, began = threading.Event(), time.monotonic()

    def remind() -> None:
        wait_s = FIRST_SIGN_S
        while what and not done.wait(wait_s):
            print(f"{plain(what)} ({time.monotonic() - began:.0f} s so far)", file=sys.stderr, flush=True)
            wait_s = NEXT_SIGN_S

    thread = threading.Thread(target=remind, daemon=True)
    thread.start()
    try:
        yield
    finally:
        done.set()
        thread.join()


def print_json(value: Any) -> None:
    print(json.dumps(value), flush=True)


def print_table(header: Sequence[str], rows: Iterable[Sequence[object]]) -> None:
    """Aligned columns that never wrap or shorten a name, so that it can be copied or piped."""
    cells = [header, *(["-" if cell is None else plain(cell) for cell in row] for row in rows)]
    widths = [max(map(len, column)) for column in zip(*cells, strict=True)]
    for row in cells:
        print("  ".join(cell.ljust(width) for cell, width in zip(row, widths, strict=True)).rstrip())
