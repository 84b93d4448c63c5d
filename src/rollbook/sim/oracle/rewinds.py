"""A rewind acts once or never, says which, and fences the life that it ends."""

from rollbook.sim.history import ACTING, NEVER, Exchange, History, Pause, Rewind
from rollbook.sim.oracle.evidence import Bounds, Evidence, Moment, Violation
from rollbook.sim.oracle.lives import acted, life_in, lives_between


def check_rewinds(history: History) -> None:
    """Of the whole history, in which lives are not yet timelines."""
    for rewind in history.rewinds:
        _check_effect(history, rewind)
        for state, life, at in rewind.answers:
            if not _is_right(history, rewind, state, life, at):
                raise Violation("rewind", f"{rewind} was wrongly answered {state}, in life {life}.")
    for timeline, rollout in dict.fromkeys((each.timeline, each.rollout) for each in history.rewinds):
        for pause in history.pauses.values():
            if pause.timeline == timeline:
                _check_life_held(history, pause, rollout)
    for exchange in history.exchanges:
        _check_fence(history, exchange)
    for word in history.words:
        lives = lives_between(history, word.timeline, word.rollout, word.asked_at, NEVER)
        if word.answered_at < NEVER and word.life not in (lives[-1:] if word.ends else lives):
            raise Violation("rewind", f"The {word.kind} of {word.rollout}'s life {word.life} was obeyed.")
        if word.refusal == "life_ended" and list(lives) == [word.life]:
            raise Violation("rewind", f"The {word.kind} of {word.rollout}'s present life was refused.")


def check_endings(evidence: Evidence) -> None:
    for rewind in evidence.history.rewinds:
        for state, _, at in rewind.answers:
            must, may = evidence.ended(Moment(rewind.timeline, rewind.asked_at, at, at), rewind.rollout)
            if not may if state == "ended" else must:
                raise Violation("rewind", f"{rewind} was wrongly answered {state}.")


def _check_effect(history: History, rewind: Rewind) -> None:
    if not rewind.acted:
        return
    left = [each.life for each in acted(history, rewind.timeline, rewind.rollout)]
    if left != list(range(1, len(left) + 1)) or set(rewind.logged) - {rewind.life + 1}:
        raise Violation("rewind", f"{rewind} acted in another life than it named.")
    if rewind.state not in (*ACTING, "ended", None):
        raise Violation("rewind", f"{rewind} was answered {rewind.state}, and yet acted.")


def _is_right(history: History, rewind: Rewind, state: str, life: int, at: float) -> bool:
    base, rollout = rewind.base, rewind.rollout
    lives = lives_between(history, rewind.timeline, rollout, rewind.asked_at, at)
    own = base.timeline == rewind.timeline or history.bases.get(rewind.timeline) is base
    if life not in lives:
        return False
    if state in ACTING:
        gone = base.deleted_at < rewind.asked_at and not base.archived
        listed = state == "rewound" if base.rollouts is None else rollout in base.rollouts
        due = own and not gone and rollout not in base.without
        return due and life > rewind.life and listed == (state == "rewound")
    return {
        "ended": True,
        "stale": list(lives) != [rewind.life] and not (rewind.acted and life == rewind.life + 1),
        "no_checkpoint": life == rewind.life and (not own or base.deleted_at < at),
        "no_snapshot": life == rewind.life and own and rollout in base.without,
    }[state]


def _check_life_held(history: History, pause: Pause, rollout: str) -> None:
    """A checkpoint holds the life that the rollout had when its snapshot was taken."""
    for hold in pause.holds.get(rollout, ()):
        if hold.life not in lives_between(history, pause.timeline, rollout, pause.began_at, hold.held_at):
            raise Violation("rewind", f"A hold in {pause.name} says that {rollout} is in life {hold.life}.")
    rewinds = acted(history, pause.timeline, rollout)
    life, cut = life_in(pause, rewinds), pause.cuts.get(rollout)
    lives = lives_between(history, pause.timeline, rollout, pause.began_at, pause.closed_at(rollout))
    if cut:
        right = life == cut.life and all(e.answered_at > cut.release_asked_at for e in rewinds[life - 1 :])
    else:
        right = pause.rolling or all(e.answered_at > pause.commit_asked_at for e in rewinds[life - 1 :])
    if pause.committed and not (right and life in lives):
        raise Violation("rewind", f"{pause.name} wrongly holds life {life} of {rollout}.")


def _may_have_acted_unseen(history: History, exchange: Exchange) -> bool:
    """A shard that stalls for good never answers a rewind, and no later entry shows that it was confirmed."""
    own = exchange.timeline, exchange.prompt.rollout, exchange.life
    return history.stalled and any(
        (each.timeline, each.rollout, each.life) == own and each.asked_at < exchange.served_until
        for each in history.rewinds
        if not each.answers
    )


def _was_replaced(history: History, exchange: Exchange, life: int) -> Bounds:
    """In a checkpoint that this life came from, a later life's key had called or its rewind refused keys."""
    timeline, rollout, key = exchange.timeline, exchange.prompt.rollout, exchange.credential
    must = may = False
    while key and key.name and (base := _base_of(history, timeline, rollout, life)):
        timeline, life = base.timeline, life_in(base, acted(history, base.timeline, rollout))
        if (
            life > 1
            and (timeline, life) > key.made_for
            and acted(history, timeline, rollout)[life - 2].refuses
        ):
            return Bounds(True, True)
        for each in history.exchanges if (timeline, life) > key.made_for else ():
            if (
                each.prompt.rollout == rollout
                and each.names == (timeline, life)
                and each.timeline == timeline
            ):
                must |= each.life == life and each.written_at < base.began_at
                may |= each.arrived_at < base.ended_at
    return Bounds(must, may)


def _base_of(history: History, timeline: int, rollout: str, life: int) -> Pause | None:
    if life > 1:
        return acted(history, timeline, rollout)[life - 2].base
    return start.base if (start := history.starts.get(timeline)) else history.bases.get(timeline)


def _check_fence(history: History, exchange: Exchange) -> None:
    timeline, rollout = exchange.timeline, exchange.prompt.rollout
    lives = lives_between(history, timeline, rollout, exchange.sent_at, exchange.served_until)
    refusing = {each.life + 1 for each in acted(history, timeline, rollout) if each.refuses}

    def replacements(life: int) -> list[Exchange]:
        """The requests with that life's key. They turn away the older keys that name a life."""
        others = history.exchanges if exchange.credential and exchange.credential.name else ()
        return [each for each in others if each.names == (timeline, life) and each.prompt.rollout == rollout]

    # A later life's request may get a 503 as a possible leftover. `live.py` says when.
    may_be_doubted = not exchange.final and lives[0] > 1 and exchange.names != (timeline, lives[0])
    is_told_ended = exchange.refusal == "life_ended" and not may_be_doubted
    if is_told_ended and len(lives) == 1 and not _may_have_acted_unseen(history, exchange):
        raise Violation("rewind", f"{exchange} was told that its life had ended.")
    latest = lives_between(history, timeline, rollout, 0, exchange.reached_at)[-1]
    if exchange.call and exchange.life > latest and exchange.names != (timeline, exchange.life):
        raise Violation("rewind", f"{exchange} waited through a rewind, and was served in the next life.")
    if exchange.written_at < NEVER and not (exchange.told_life == exchange.life in lives):
        raise Violation("rewind", f"{exchange} came in life {exchange.life}, and was answered in another.")
    if exchange.refusal == "agent_replaced":
        older = (life for life in lives if exchange.names not in (None, (timeline, life)))
        if not any(
            life in refusing or replacements(life) or _was_replaced(history, exchange, life).may
            for life in older
        ):
            raise Violation("replaced", f"{exchange} was turned away, though nothing had replaced its key.")
    if exchange.call and exchange.names not in (None, (timeline, exchange.life)):
        replaced = any(each.written_at < exchange.sent_at for each in replacements(exchange.life))
        if replaced or exchange.life in refusing or _was_replaced(history, exchange, exchange.life).must:
            raise Violation("replaced", f"{exchange} was served, though its key had been replaced.")
