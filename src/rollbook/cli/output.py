"""Printing what a cluster answered."""

import json
from collections.abc import Iterable, Sequence
from typing import Any


def plain(text: object) -> str:
    """Users' text with its control characters escaped, so that it cannot drive the terminal."""
    return "".join(each if each.isprintable() else repr(each)[1:-1] for each in str(text))


def print_json(value: Any) -> None:
    print(json.dumps(value))


def print_table(header: Sequence[str], rows: Iterable[Sequence[object]]) -> None:
    """Aligned columns that never wrap or shorten a name, so that it can be copied or piped."""
    cells = [header, *(["-" if cell is None else plain(cell) for cell in row] for row in rows)]
    widths = [max(map(len, column)) for column in zip(*cells, strict=True)]
    for row in cells:
        print("  ".join(cell.ljust(width) for cell, width in zip(row, widths, strict=True)).rstrip())
