"""The cluster's state as its processes report it. It is for people and probes: nothing is decided by it."""

import asyncio
from typing import Any

from rollbook.core.gate import Phase
from rollbook.core.placement import COPIES, Placement, keeper_name, worker_name
from rollbook.protocol import timing
from rollbook.protocol.messages import CopyState, Inspect, KeeperState, Observe, WorkerState
from rollbook.protocol.ports import ControlUnavailable
from rollbook.protocol.process import Process
from rollbook.protocol.waiting import ask, every
from rollbook.protocol.worker import Worker


async def health_problem(worker: Worker) -> str | None:
    """Why this worker should get no traffic, if it should not."""
    process = worker.process
    if worker.draining:
        return "It is stopping, and takes no new calls."
    if not worker.session:
        return process.view.problem or "It has not joined the cluster."
    state = await ask(process.network, keeper_name(process.host), Inspect(), timing.PING_REPLY)
    if not isinstance(state, KeeperState):
        return "This host's keeper is not running."
    for copy in state.copies:
        if copy.problem:
            return f"This host's copy of shard {copy.shard} is not ready: {copy.problem}."
    if not all(placement.floor for placement in process.view.placements):
        return "The ledger is being created."
    return None


async def cluster_status(process: Process, workers_per_host: int) -> dict[str, Any]:
    problem = None
    try:  # A trainer takes `from_timeline` from here, so it must not lag.
        await asyncio.wait_for(process.view.refresh(), timing.PING_REPLY)
    except (ControlUnavailable, TimeoutError) as error:
        problem = str(error) or process.view.problem or "It did not answer in time."
    run, network = process.view.run, process.network
    replies = await every(
        [
            *(ask(network, keeper_name(host), Inspect(), timing.PING_REPLY) for host in run.hosts),
            *(ask(network, worker, Observe(run), timing.PING_REPLY) for worker in run.roster),
        ]
    )
    copies = {
        (copy.shard, host): copy
        for host, reply in zip(run.hosts, replies, strict=False)
        if isinstance(reply, KeeperState)
        for copy in reply.copies
    }
    workers = dict(zip(run.roster, replies[len(run.hosts) :], strict=True))
    expected = [worker_name(host, index) for host in run.hosts for index in range(workers_per_host)]
    doubts = {call: rollout for copy in copies.values() for call, rollout in copy.in_doubt.items()}
    pause = run.pause and run.pause.checkpoint
    return {
        "cluster": run.cluster,
        "epoch": run.epoch,
        "timeline": run.timeline,
        "weight_version": run.weight_version,
        "pause": pause and {"name": pause.name, "state": pause.state},
        "control": "unavailable" if problem else "ok",
        "control_problem": problem,
        "crowded": {host: level for host, level in run.crowded.items() if host in run.hosts},
        "silent_hosts": [
            h for h, r in zip(run.hosts, replies, strict=False) if not isinstance(r, KeeperState)
        ],
        "workers": [_worker(name, workers.get(name)) for name in dict.fromkeys([*expected, *workers])],
        "shards": [
            _shard(shard, placement, copies, min(COPIES, len(run.hosts)))
            for shard, placement in enumerate(process.view.placements)
        ],
        "in_doubt": [{"rollout": rollout, "call": call} for call, rollout in doubts.items()],
    }


def _worker(name: str, reply: object) -> dict[str, Any]:
    state, calls = "missing", {}
    if isinstance(reply, WorkerState):
        state, calls = "closed" if reply.closed else "open", reply.calls
    return {"name": name, "state": state, **{phase.value: calls.get(phase.value, 0) for phase in Phase}}


def _shard(
    shard: int, placement: Placement, copies: dict[tuple[int, str], CopyState], wanted: int
) -> dict[str, Any]:
    states = {host: copies.get((shard, host)) for host in placement.members}
    problems = [
        f"{host}: {state.problem if state else 'no answer'}"
        for host, state in states.items()
        if not state or state.problem
    ]
    if not problems and len(placement.voters) < wanted:
        problems.append(f"only {len(placement.voters)} of {wanted} copies count")
    return {
        "shard": shard,
        "term": placement.term,
        "leader": next((host for host, state in states.items() if state and state.leading), None),
        "copies": list(placement.voters),
        "problem": "; ".join(problems) or None,
        "calls": max((state.calls for state in states.values() if state), default=0),
    }
