"""A tree search beside the usual traffic. The record leaves its rollouts out, so it checks them itself."""

import asyncio
from functools import partial
from typing import Any, NamedTuple

from rollbook.client import ForkedFrom
from rollbook.client.cluster import Cluster
from rollbook.client.transport import Transport
from rollbook.drill.errors import DrillError
from rollbook.drill.faults import after, kill_host, revive_host
from rollbook.drill.moves import move, saved_checkpoint
from rollbook.drill.readings import insist
from rollbook.drill.scenarios import AWKWARD, RECOVERY_LIMIT_S, scenario
from rollbook.drill.trainer import Trainer

CHILDREN = 8


class _Node(NamedTuple):
    """A finished rollout."""

    last: ForkedFrom
    messages: list[Any]
    tokens: list[int]


def _children(parent: _Node) -> list[str]:
    return [f"{parent.last.rollout}.{number}" for number in range(CHILDREN)]


async def _fork(trainer: Trainer, parent: _Node, expect: str = "forked") -> None:
    rollout, at = parent.last.rollout, parent.last.call
    answers = await insist(partial(trainer.book.fork, rollout, at=at, into=_children(parent)))
    if {each.state for each in answers} != {expect}:
        raise DrillError(f"Forking {rollout} should give {expect}, and gave {answers}.")
    trainer.say(f"Forking {rollout} into {CHILDREN}: {expect}")


async def _play(trainer: Trainer, rollout: str, parent: _Node | None) -> _Node:
    """Two turns, which must make one sample that has the parent's tokens and trains on none of them."""
    transport, calls = Transport(Cluster.from_dir(trainer.cluster.directory), RECOVERY_LIMIT_S), []
    origin, messages, prefix = parent or (None, [], [])
    path = f"/t/{trainer.timeline}/r/{rollout}/v1/chat/completions"
    for _ in range(2):
        messages = [*messages, {"role": "user", "content": f"Go on, {rollout}."}]
        body = {"model": "stub", "messages": messages, "stub": {"latency_s": 0, "text": rollout}}
        _, reply = await insist(partial(transport.request, "POST", path, body))
        messages = [*messages, reply["choices"][0]["message"]]
        calls.append(reply["id"])
    await insist(partial(trainer.book.finish, rollout, last_call=calls[-1]))
    samples = await insist(partial(trainer.book.samples, rollout))
    trained = [(each.forked_from, [span.call for span in each.spans if span.trained]) for each in samples]
    if trained != [(origin, calls)]:
        raise DrillError(f"{rollout} made {calls} after {origin}, and its samples have {trained}.")
    tokens = samples[0].token_ids.tolist()
    if tokens[: len(prefix)] != prefix or samples[0].loss_mask[: len(prefix)].any():
        raise DrillError(f"The sample of {rollout} does not start with its parent's tokens, masked.")
    return _Node(ForkedFrom(rollout, calls[-1]), messages, tokens)


async def _play_children(trainer: Trainer, parent: _Node) -> _Node:
    played = await asyncio.gather(*(_play(trainer, child, parent) for child in _children(parent)))
    return trainer.rng.choice(played)


async def _bounce_host(trainer: Trainer) -> None:
    host = await kill_host(trainer)
    await trainer.play()
    await revive_host(trainer, host)


@scenario("tree-search", AWKWARD)
async def tree_search(trainer: Trainer) -> None:
    """Forks of forks, through a lost host, a restore, a deleted parent and a move by archive."""
    await trainer.play()
    root = await _play(trainer, f"{trainer.run}.tree", None)
    await asyncio.gather(_fork(trainer, root), after(0.005, _bounce_host)(trainer))
    await saved_checkpoint(trainer, within_s=RECOVERY_LIMIT_S)
    await _fork(trainer, lost := await _play_children(trainer, root))
    await trainer.restore(trainer.committed[-1].name)
    await trainer.play()
    await _fork(trainer, lost, expect="no_source")
    await _fork(trainer, best := await _play_children(trainer, root))
    await insist(partial(trainer.book.delete_rollouts, [root.last.rollout, best.last.rollout]))
    await saved_checkpoint(trainer)
    await move(trainer)
    await trainer.play()
    await _play_children(trainer, best)
    await trainer.checkpoint()
