"""Dividing work into pieces of bounded size."""

from collections.abc import Callable, Iterator
from typing import TypeVar

T = TypeVar("T")


def batches(items: list[T], size_of: Callable[[T], int], most_size: int, most: int) -> Iterator[list[T]]:
    """A batch ends with the item that takes it to either limit."""
    start = size = 0
    for at, item in enumerate(items, 1):
        size += size_of(item)
        if size >= most_size or at - start >= most or at == len(items):
            yield items[start:at]
            start, size = at, 0
