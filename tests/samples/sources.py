"""A source of rows for listings, with no cluster."""

from rollbook.core.commands import Outline, Row, Step
from rollbook.core.lineage import Link
from tests.wire.samples import generation
from tests.wire.support import record

SOUND = record(generation())[1]


class Source:
    """Three rollouts of three calls each."""

    timeline, restored_rolls = 1, ()

    def __init__(self, odd):
        self.data = {f"{name}{at}": SOUND for name in "abc" for at in range(3)} | {"b1": odd}

    async def outlines(self):
        steps = [Step(call, Link("root"), "delivered") for call in self.data]
        yield [Outline(name, None, [step for step in steps if step.id[0] == name]) for name in "abc"]

    async def rows(self, scope, wanted):
        for _, step in wanted:
            yield self.data[step.id]

    async def calls(self):
        yield [
            Row(call, call[0], 1, "w", "delivered", "", Link("root"), False, None, data)
            for call, data in self.data.items()
        ]


async def listed(pages):
    return [line async for page in pages for line in page]
