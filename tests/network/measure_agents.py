"""What the loss of a host costs real SDK agents, one to a process. It needs root.

python -m tests.network.measure_agents kill|lose_power|freeze|doubts|none plain|client [AGENTS]

`doubts` is a loss of power that leaves calls in doubt, which no later call quotes. `none` looks for
false alarms: long generations, and a pause in which all agents' packets are dropped and half are stopped.
"""

import json
import signal
import subprocess
import sys
import tempfile
import time
from collections import Counter

from rollbook import CheckpointRefused
from tests.network.fleet import running_fleet
from tests.network.rig import PORT, set_rule

GENERATION_S, CHECKPOINT_AFTER_S, WATCH_S = 1.0, 15.0, 25.0
LONG_GENERATION_S = 35.0


def measure(fleet, fault, failover, count):
    lost, other, _ = fleet.rig.hosts
    for index in range(count):  # With the client, every other pair has a worker's own URL and not the name.
        at = fleet.rig.hosts[index % 3] if failover and index % 4 < 2 else None
        sdk = ("openai", "anthropic")[index % 2]
        fleet.start(1, sdk=sdk, failover=failover, at=at, first=index % 3, tool_s=1.0)
        time.sleep(0.4)
    fleet.wait_for_calls_begun_after(time.time())
    time.sleep(5)
    book = fleet.client_at(other)
    exposed = {call.rollout for call in book.calls() if call.worker.startswith(f"{lost.name}/")}
    struck, most_doubts, last_doubt_s = time.time(), 0, None
    if fault == "doubts":  # For a moment its replies leave, and their acknowledgements do not arrive.
        fleet.make_these_calls_the_last()
        set_rule("input", f"tcp dport {PORT}-{PORT + 1} drop", lost.inside)
        time.sleep(GENERATION_S / 2)
    getattr(lost, "lose_power" if fault == "doubts" else fault)()
    while time.time() < struck + CHECKPOINT_AFTER_S - 2:
        if doubts := len(book.status().in_doubt):
            most_doubts, last_doubt_s = max(most_doubts, doubts), round(time.time() - struck, 1)
        time.sleep(0.1)
    time.sleep(max(0, struck + CHECKPOINT_AFTER_S - time.time()))
    try:
        with book.checkpoint("after"):
            checkpoint = "committed"
    except CheckpointRefused as refusal:
        checkpoint = refusal.reason
    time.sleep(max(0, struck + WATCH_S - time.time()))
    events, deaths = fleet.events(), fleet.deaths()
    hung = [name for name, each in events.items() if name not in deaths and each[-1]["ended"] < struck + 20]
    hung = fleet.still_running() if fault == "doubts" else hung
    calls = [event for each in events.values() for event in each if "call" in event]
    result = {"fault": fault, "client": failover, "agents": count, "on_that_host": len(exposed)}
    result |= {"died": dict(Counter(deaths.values())), "hung": len(hung), "checkpoint": checkpoint}
    for name, after in ("slowest_before_s", False), ("slowest_after_s", True):
        took = [
            each["ended"] - each["began"]
            for each in calls
            if struck - 5 < each["began"] and (each["ended"] > struck) == after
        ]
        result[name] = round(max(took), 1)
    result |= {"most_doubts": most_doubts, "last_doubt_s": last_doubt_s}
    if not hung:
        fleet.stop()
        time.sleep(1)
        got = {event["call"] for each in fleet.events().values() for event in each if "call" in event}
        delivered = {call.id for call in book.calls() if call.fate == "delivered"}
        proven = {span.call for each in book.all_samples() for span in each.spans if span.proof != "socket"}
        result |= {"replies": len(got), "missing": len(got - delivered), "phantoms": len(delivered - got)}
        result["unproven"] = len(got - proven)
    return result


def false_alarms(fleet, failover, count):
    for index in range(count):
        fleet.start(1, sdk=("openai", "anthropic")[index // 2 % 2], failover=failover, first=index % 3)
        time.sleep(LONG_GENERATION_S / count)
    fleet.wait_for_calls_begun_after(0)
    with fleet.book.checkpoint("pause"):
        time.sleep(4)
        fleet.signal(signal.SIGSTOP, every=2)
        set_rule("input", f"tcp sport {PORT}-{PORT + 1} drop")
        time.sleep(18)
        subprocess.run(["nft", "delete table ip cut"], check=True)
        fleet.signal(signal.SIGCONT)
        time.sleep(3)
    fleet.wait_for_calls_begun_after(time.time())
    fates = Counter(call.fate for call in fleet.book.calls())
    return {"agents": count, "held": fleet.book.get_checkpoint("pause").counts.held, "fates": fates}


if __name__ == "__main__":
    fault, kind, count = sys.argv[1], sys.argv[2], int(sys.argv[3]) if sys.argv[3:] else 60
    latency_s, failover = LONG_GENERATION_S if fault == "none" else GENERATION_S, kind == "client"
    stub = ["--latency", latency_s, "--latency-p99", latency_s, "--vary"]
    with tempfile.TemporaryDirectory() as directory, running_fleet(directory, 2, stub) as fleet:
        found = (
            false_alarms(fleet, failover, count)
            if fault == "none"
            else measure(fleet, fault, failover, count)
        )
        print(json.dumps(found))
