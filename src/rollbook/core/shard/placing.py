"""A rollout keeps the first spot that a worker offers it, for each model."""

from rollbook.core import commands, facts
from rollbook.core.commands import Answer
from rollbook.core.models import name_of
from rollbook.core.shard.state.entry import Entry


def with_spot(entry: Entry, arrival: commands.Arrive, step: Answer) -> Answer:
    if type(step) is commands.Generate:
        rollout, model = entry.book.find(arrival.rollout), name_of(arrival.request.source)
        assert rollout and arrival.offer
        step.spot = rollout.spots.get(model)
        if not step.spot:
            entry.add(facts.Placed(rollout.id, model, arrival.offer))
    return step
