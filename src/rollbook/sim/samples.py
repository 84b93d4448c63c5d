"""Building samples as the control API does: the shards' outlines, `sift`, their rows and the `Builder`."""

from collections.abc import AsyncIterator

from rollbook.core.commands import Outline, Scope
from rollbook.core.worker.samples import Builder, sift
from rollbook.protocol.control.sample_reader import SampleReader
from rollbook.sim.engine import delta_of
from rollbook.sim.history import Yield


async def build(
    harvest: SampleReader, outlines: AsyncIterator[list[Outline]], scope: Scope | None
) -> dict[str, Yield]:
    built = {}
    async for page in outlines:
        sifted = [(outline, *sift(outline.steps, outline.prefix)) for outline in page]
        rows = harvest.rows(scope, [(each.rollout, step) for each, steps, _ in sifted for step in steps])
        for outline, included, left_out in sifted:
            builder, samples = Builder(included), []
            for step in included:
                samples += builder.add(step, delta_of(await anext(rows)))
            if outline.steps:
                parents = {step.id: step.parent.id for step in outline.steps if step.fate == "delivered"}
                if prefix := outline.prefix:
                    parents |= {call: None for call, parent in parents.items() if parent == prefix.id}
                built[outline.rollout] = Yield(parents, samples, left_out)
    return built
