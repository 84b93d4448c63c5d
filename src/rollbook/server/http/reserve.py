"""Memory that a worker takes from the kernel before a crowd of requests needs it.

The first write to a page costs four times as much as a later one, and thirty times if a VM has given the page
back to its host. The allocator reuses what this frees. See journal/a-restores-tail.md.
"""

import asyncio
from collections import deque

from rollbook.core.limits import MIB

BLOCK_BYTES = MIB
"""Small enough to come from the heap (`system/memory.py`), where a freed block keeps its pages."""


class Reserve:
    def __init__(self) -> None:
        self.wanted = 0
        """The bytes that the expected requests need, less those of the requests that have come."""
        self._blocks: deque[bytes] = deque()

    @property
    def size(self) -> int:
        return BLOCK_BYTES * len(self._blocks)

    async def fill(self) -> None:
        while self.size + BLOCK_BYTES <= self.wanted:
            self._blocks.append(b"\1" * BLOCK_BYTES)  # Zeros would be left unwritten.
            await asyncio.sleep(0)

    def spend(self, size: int) -> None:
        """Frees room for so many bytes. The oldest go first, since glibc gives back the top of its heap."""
        self.wanted -= size
        while self._blocks and self.size > self.wanted:
            self._blocks.popleft()

    def clear(self) -> None:
        self.wanted = 0
        self._blocks.clear()
