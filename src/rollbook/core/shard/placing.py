"""A rollout keeps the first engine queue that a worker offers it, for each model."""

from rollbook.core import commands, facts
from rollbook.core.commands import Answer
from rollbook.core.models import name_of
from rollbook.core.shard.state.entry import Entry


def with_engine_queue(entry: Entry, arrival: commands.Arrive, step: Answer) -> Answer:
    if type(step) is commands.Generate:
        rollout, model = entry.book.find(arrival.rollout), name_of(arrival.request.source)
        assert rollout and arrival.offer
        step.engine_queue = rollout.engine_queues.get(model)
        if not step.engine_queue:
            entry.add(facts.Placed(rollout.id, model, arrival.offer))
    return step
