"""When the ledger may have freed a reply's row, so that no disk need have it any more."""

from rollbook.core import facts
from rollbook.core.cluster.placement import shard_of
from rollbook.core.shard.storage import frames
from rollbook.sim.history import NEVER, Exchange, Rewind
from rollbook.sim.world import World


def may_be_freed(world: World, sent: Exchange) -> bool:
    """Its row is given up. Or a restore or a rewind has ended its life, and no checkpoint has the row."""
    history = world.history
    over = max(history.bases, default=1) > sent.timeline or _was_rewound(world, sent)
    return history.given_up(sent) or (over and all(sent.call not in (e.rows or ()) for e in history.kept()))


def _was_rewound(world: World, sent: Exchange) -> bool:
    """A rewind waits for its rollout's sends, so only a lost worker can still write a reply after one."""
    if sent.written_at == NEVER and sent.sender not in world.history.left_roster:
        return False
    life = sent.timeline, sent.prompt.rollout, sent.told_life
    rewinds = (each for each in world.history.rewinds if (each.timeline, each.rollout, each.life) == life)
    return any(each.acted or (not each.state and _is_confirmed(world, each)) for each in rewinds)


def _is_confirmed(world: World, rewind: Rewind) -> bool:
    """Its shard's log has it, though the trainer has had no answer."""
    log = bytes(world.logs.get(shard_of(rewind.rollout, world.shape.shards), b""))
    return bool(log) and any(
        (fact.request_id, fact.rollout) == (rewind.request_id, rewind.rollout)
        for frame in frames.split(log, 0)
        for fact in frame.facts
        if isinstance(fact, facts.Rewound)
    )
