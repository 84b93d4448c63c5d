"""Fills a running cluster's shards with the commands that a worker sends, without HTTP or a model.

It speaks as one of the cluster's workers, whose gate knows nothing of it. So no checkpoint may overlap it.
"""

import asyncio
import gc
from functools import cache
from random import Random
from typing import NamedTuple

import uvloop
from rig.internals import renamed

from rollbook.config import load
from rollbook.core import commands
from rollbook.core.call import TAKEN, Incarnation, Stamp
from rollbook.core.cluster.placement import rollout_digest
from rollbook.core.lineage import Fingerprint
from rollbook.core.request import CallRequest
from rollbook.protocol.workers.shard_client import ShardClient
from rollbook.server.launch import open_process
from rollbook.wire.chat import ChatRequest
from rollbook.wire.engine_answer import Generation
from rollbook.wire.parsing.jsontext import dumps

TURNS = 33
STORIES = 16
AT_ONCE = 500


class Turn(NamedTuple):
    fingerprint: Fingerprint
    draft: commands.Draft
    messages: list[dict]
    """The history, up to and including this reply."""
    tokens: list[int]


@cache
def _story(kind: int) -> list[Turn]:
    turns, messages, tokens, basis = [], [], [], None
    for turn in range(TURNS):
        messages = [*messages, {"role": "user", "content": f"{kind}.{turn}"}]
        reply = {"role": "assistant", "content": f"{turn}"}
        tokens = [*tokens, kind, turn]
        prompt = dumps(tokens)[1:-1] + b","
        generation = Generation({"choices": [{"message": reply}]}, prompt, [1000 + turn], [-0.5])
        chat = ChatRequest({"model": "stub", "messages": messages})
        basis, row = chat.row(dumps(generation.completion), generation, basis)
        messages, tokens = [*messages, reply], tokens + generation.token_ids
        digest = renamed(chat, "history_digest", "mark")(generation)
        turns.append(Turn(chat.fingerprint, commands.Draft(digest, basis, row), messages, tokens))
    return turns


def story(rollout: str) -> list[Turn]:
    return _story(rollout_digest(rollout)[-1] % STORIES)


def call_ids(rollout: str) -> list[str]:
    """As long as a worker's."""
    digest, random = rollout_digest(rollout).hex(), Random(rollout)
    return [f"chatcmpl-{random.getrandbits(64):016x}-1-{turn:04x}-{digest}" for turn in range(TURNS)]


async def play(ledger: ShardClient, run, rollout: str, turns: int) -> None:
    """A rollout that plays all its turns is finished."""
    shard, timeline, stamp = ledger.shard_of(rollout), run.timeline, Stamp(run.epoch)
    for id, turn in zip(call_ids(rollout)[:turns], story(rollout), strict=False):
        arrive = commands.Arrive(id, CallRequest(rollout, turn.fingerprint), run.epoch)
        told = await ledger.ask(shard, arrive, timeline)
        await ledger.ask(shard, commands.Record(rollout, id, turn.draft, stamp, told), timeline)
        await ledger.ask(shard, commands.Settle(rollout, id, TAKEN, "taken"), timeline)
    if turns == TURNS:
        await ledger.ask(shard, commands.Declare(rollout, run.epoch, ending="finished"), timeline)


async def _feed(config_path, rollouts: dict[str, int]) -> None:
    config = load(config_path)
    async with open_process(config, f"{config.hosts[0].name}/w0") as process:
        run = (await process.view.read()).run
        await process.view.refresh()
        following = process.crew.spawn(process.view.follow())
        ledger = ShardClient(process, Incarnation(process.name, run.roster[process.name]))
        process.view.listeners.append(ledger.observe)
        left = iter(rollouts.items())

        async def agent() -> None:
            for rollout, turns in left:
                await play(ledger, run, rollout, turns)

        await asyncio.gather(*(agent() for _ in range(AT_ONCE)))
        following.cancel()


def feed(config_path, rollouts: dict[str, int]) -> None:
    """Plays this many turns of each. Run it in a process of its own."""
    gc.set_threshold(100_000)
    uvloop.run(_feed(config_path, rollouts))
