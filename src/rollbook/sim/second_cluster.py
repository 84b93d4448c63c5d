"""A second cluster, of another shape, that carries on from a checkpoint which the first one saved."""

from dataclasses import replace

from msgspec import structs

from rollbook.core.call import Incarnation
from rollbook.sim.history import History, Image, Pause
from rollbook.sim.oracle import lives
from rollbook.sim.world import World


def second_cluster_after(old: World) -> World | None:
    """It has the old history up to the checkpoint's timeline, so the oracle judges the two as one run."""
    saved = [
        old.history.pauses[epoch] for epoch in old.history.snapshots if old.history.pauses[epoch].saved_to
    ]
    if not saved or not old.chance(0.5):
        return None
    lives.place(old.history, old.logs)  # A purge has sent requests since the run was judged.
    base = old.random.choice(saved)
    new = World(old.random.getrandbits(32), tracing=old.tracing)
    new.shape = new.shape.archiving(old.shape.archive_s)
    new.habits = set(new.shape.habits)
    new.scheduler.now, new.trace, new.counts, new.archives = old.now, old.trace, old.counts, old.archives
    new.history, new.resumed_from = _history_until(base, old.history), base
    new.history.founded_at = old.now
    new.note("successor", "of %s: %s", base.name, new.shape)
    base.deleted_at, base.archived = min(base.deleted_at, old.now), True
    return new


def _history_until(base: Pause, old: History) -> History:
    assert base.committed
    last, epoch = base.timeline, base.committed.epoch
    for exchange in old.exchanges:
        exchange.sender = exchange.sender and _retired(exchange.sender)
        exchange.admitted_by = exchange.admitted_by and _retired(exchange.admitted_by)
    base.roster = {_retired(Incarnation(*each)).worker: each[1] for each in base.roster.items()}
    return replace(
        old,
        exchanges=[each for each in old.exchanges if each.timeline <= last],
        calls={id: made for id, made in old.calls.items() if made.exchange.timeline <= last},
        words=[each for each in old.words if each.timeline <= last],
        receipts=[each for each in old.receipts if each.timeline <= last],
        rewinds=[each for each in old.rewinds if each.timeline <= last],
        births={key: birth for key, birth in old.births.items() if key[0] <= last},
        deletions=[each for each in old.deletions if each.timeline <= last],
        starts={timeline: start for timeline, start in old.starts.items() if timeline <= last},
        bases={timeline: each for timeline, each in old.bases.items() if timeline <= last},
        left_roster={_retired(each): when for each, when in old.left_roster.items()},
        pauses={epoch: base},
        snapshots={epoch: [_moved(image) for image in old.snapshots[epoch]]},
        deleted_names={base.name},
        endings={},
        ranks=[each for each in old.ranks if each.timeline <= last],
        listings=[],
        harvests=[],
        final=None,
    )


def _moved(image: Image) -> Image:
    """Another cluster's key names none of this one's timelines."""
    key = image.sender
    return (
        image._replace(sender=structs.replace(key, timeline=-abs(key.timeline)))
        if key and key.name
        else image
    )


def _retired(incarnation: Incarnation) -> Incarnation:
    return structs.replace(incarnation, worker=f"old {incarnation.worker}")
