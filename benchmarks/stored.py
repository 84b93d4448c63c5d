"""The bytes that one copy of the ledger stores for a call, and the share that a group's first prompt takes.

The traffic is the drill's: a first prompt of 50 KB, and about 8 KB more at each turn.
"""

import argparse
import asyncio
import json
import tempfile
from pathlib import Path

import uvloop
from rig.internals import renamed
from worker import DIALECTS, Load

from rollbook.client import AsyncRollbook
from rollbook.drill import footprint
from rollbook.drill.cluster import LocalCluster
from rollbook.drill.errors import DrillError
from rollbook.drill.settings import Settings
from rollbook.drill.traffic.connection import post
from rollbook.drill.traffic.episode import Episode, Script
from rollbook.drill.traffic.profile import Profile
from rollbook.protocol import timing

PATH = "chat/completions"


async def play(load: Load, script: Script, episode: Episode) -> Episode:
    body = script.request(episode, 1).parts(stream=False)
    response = await load.exchange(post(load.url, f"/r/{episode.rollout}/v1/{PATH}", load.token, body))
    if isinstance(reply := DIALECTS[PATH].read(response), str):
        raise DrillError(f"A call failed: {reply}")
    return script.advance(episode, reply)


async def measure(directory: Path, turns: int, group: int) -> None:
    usual = Profile()
    last_kb = usual.first_kb + (usual.last_kb - usual.first_kb) * (turns - 1) / (usual.turns - 1)
    profile = Profile(turns=turns, group=group, last_kb=last_kb, latency_s=0, resample=0, fork=0)
    script, cluster = (
        Script("stored", 0, profile),
        LocalCluster(directory, Settings(workers=1, processes=2, https=False)),
    )
    episodes = [script.begin(agent, 1) for agent in range(group)]

    async def stored() -> int:
        """With three hosts, each has one copy of every shard."""
        await asyncio.sleep(2 * renamed(timing, "OFFLOAD_ENDED", "SHELVE_ENDED"))
        return footprint.bytes_under(Path(cluster.hosts[0].dir) / "ledger")

    try:
        await cluster.start()
        load = Load(cluster.workers[0], json.loads((directory / "cluster.json").read_text())["token"])
        sizes = [await stored()]
        for turn in range(turns):
            episodes = await asyncio.gather(*(play(load, script, episode) for episode in episodes))
            if not turn:
                sizes.append(await stored())
        for episode in episodes:
            await AsyncRollbook(load.url, load.token).finish(episode.rollout, last_call=episode.parent)
        first, whole = sizes[1] - sizes[0], await stored() - sizes[0]
    finally:
        await cluster.stop()
    history = sum(len(piece) for episode in episodes for piece in episode.messages)
    figures = {"turns": turns, "group": group, "bytes_per_call": round(whole / turns / group)}
    figures["first_call_bytes"] = round(first / group)
    figures["later_call_bytes"] = round((whole - first) / (turns - 1) / group)
    figures["per_byte_of_history"] = round(whole / history, 2)
    figures["repeated_first_calls"] = round(first * (group - 1) / group / whole, 3)
    print(json.dumps(figures), flush=True)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--turns", type=int, nargs="+", default=[33, 330])
    parser.add_argument("--groups", type=int, nargs="+", default=[8, 32])
    args = parser.parse_args()
    for turns in args.turns:
        for group in args.groups:
            with tempfile.TemporaryDirectory(prefix="rollbook-stored-") as folder:
                uvloop.run(measure(Path(folder) / "run", turns, group))
