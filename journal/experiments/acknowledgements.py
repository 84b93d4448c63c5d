"""How long a crowd of held replies waits for its last acknowledgement. See journal/commit-tail.md.

    python journal/experiments/acknowledgements.py --releases 20

It has the agents and links of reopening.py, and of rollbook only the code that writes to a client's socket.
So a release takes 7 s to set up, and little CPU. It needs root, `ip`, `tc` and `cc`.
"""

import argparse
import asyncio
import json
import resource
import tempfile
import time
from collections import deque
from contextlib import ExitStack
from pathlib import Path
from statistics import median, quantiles

import uvloop
from rig import links
from rig.agents import Call, Crowd, Traffic
from rig.checkouts import apart
from rig.events import LENGTH, Events

from rollbook.adapters.net.client_socket import ClientSocket, listen
from rollbook.protocol import timing

PORT, HOSTS, WARM_S, EVERY_S, LOOK_S = 22000, 3, 12, 7, 0.005
_buffer = bytearray(2**18)


class Client(asyncio.BufferedProtocol):
    missing = 0

    def __init__(self, waiting):
        self.waiting = waiting

    def connection_made(self, transport):
        self.transport = transport

    def get_buffer(self, _):
        return _buffer

    def buffer_updated(self, size):
        if not self.missing:
            self.missing = _buffer.index(b"\r\n\r\n") + 4 + int(LENGTH.search(_buffer)[1])
        self.missing -= size
        if not self.missing:
            self.came = time.time()
            self.waiting.append(self)

    def answer(self, size):
        body, reply = (b"M%f_%fE" % (self.came, time.time())).ljust(size), ClientSocket(self.transport)
        head = b"HTTP/1.1 200 OK\r\nContent-Length: %d\r\n\r\n" % size
        return [reply] * reply.write(head + body, time.monotonic() + timing.SEND_LEASE)


async def release(held, began, options, late_s=0):
    """Writes them evenly over `--spread-ms`. Returns when each was acknowledged, or given up."""
    share, unsettled, settled = options.spread_ms / 1000 / len(held), [], []
    while held or unsettled:
        while held and late_s + (len(unsettled) + len(settled)) * share <= time.time() - began:
            unsettled += held.pop().answer(options.reply)
        for reply in list(unsettled):
            progress, waited = reply.progress(), time.time() - began
            if not progress.unacknowledged or waited > timing.CLIENT_SILENCE:
                reply.release(reset=True)
                unsettled.remove(reply)
                settled.append(waited)
            elif progress.unsent:
                reply.resume(time.monotonic() + timing.SEND_LEASE)
        await asyncio.sleep(LOOK_S)
    return settled


async def host(number, moments, options):
    waiting, found = deque(), []
    listener = listen(links.address(number), PORT)
    await asyncio.get_running_loop().create_server(lambda: Client(waiting), sock=listener, backlog=4096)
    for moment in moments:
        await asyncio.sleep(moment - time.time())
        held = [waiting.popleft() for _ in range(min(len(waiting), options.held // HOSTS))]
        held.sort(key=lambda client: ClientSocket(client.transport).resend_s())  # The last goes first.
        found.append(await release(held, moment, options, options.late_ms / 1000 * number / (HOSTS - 1)))
    await asyncio.sleep(moments[-1] + EVERY_S - time.time())
    await release(list(waiting), time.time(), options)  # Each reply tells its agent when the request came.
    return found


def agents(moments, options):
    def route(_):
        return links.address(crowd.rng.randrange(HOSTS)), PORT

    crowd = Crowd(events := Events(), Traffic().of_size(options.kb), range(options.rollouts), route, "")
    crowd.start(moments[0] - WARM_S + 1, WARM_S - 3)
    events.at((end := moments[-1] + EVERY_S) - 0.1, setattr, crowd, "calm_until", end + 60)
    events.run(end + 1)
    return [call for call in crowd.calls if call.sent < end - 1]


def measure(options, folder):
    with ExitStack() as stack:
        network = links.Network(stack, folder, options.mtu)
        machines = [network.machine(number, options.round_trip_ms) for number in range(HOSTS)]
        machines.append(network.agents(options.mbit_s, options.queue))
        moments = [time.time() + WARM_S + number * EVERY_S for number in range(options.releases)]

        def play(number):
            found = uvloop.run(host(number, moments, options)) if number < HOSTS else agents(moments, options)
            (folder / f"{number}.json").write_text(json.dumps(found))

        parts = []
        for number, machine in enumerate(machines):
            with network.inside(machine):
                parts.append(apart(play, number))
        for part in parts:
            part.join()
        *hosts, calls = (json.loads((folder / f"{number}.json").read_text()) for number in range(HOSTS + 1))
        return moments, hosts, [Call(*call) for call in calls], network.uplink_counts()


def report(moments, hosts, calls, uplink):
    def middle_and_p99(seconds):
        return f"{1000 * median(seconds):.0f}, {1000 * quantiles(seconds, n=100)[-1]:.0f}"

    last = [1000 * max(map(max, each)) for each in zip(*hosts, strict=True)]
    wave = [call for call in calls if not call.error and any(0 < call.sent - at < 1 for at in moments)]
    return (
        f"ms to the last acknowledgement (median, worst): {median(last):.0f}, {max(last):.0f}\n"
        f"to each (p50, p99): {middle_and_p99([one for host in hosts for each in host for one in each])}\n"
        f"uploads begun in the next second: {middle_and_p99([call.asked - call.sent for call in wave])}\n"
        f"errors: {sum(bool(call.error) for call in calls)}\nuplink: {uplink}"
    )


def command_line(words=None):
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    for name, default, about in [
        ("releases", 20, "each as a commit would make"),
        ("rollouts", 1875, f"on {HOSTS} workers"),
        ("held", 1020, "replies in each release"),
        ("spread-ms", 100.0, "from a worker's first write to its last"),
        ("late-ms", 0.0, "from the first worker's first write to the last worker's"),
        ("reply", 2000, "bytes"),
        ("kb", 250.0, "the mean size of a request"),
        ("mbit-s", 750.0, "of the agents' uplink, or 0 for no limit"),
        ("queue", 200, "packets that may wait for it"),
        ("mtu", 60000, "bytes"),
        ("round-trip-ms", 3.0, "between agents and workers"),
    ]:
        parser.add_argument(f"--{name}", type=type(default), default=default, help=f"{about} ({default})")
    return parser.parse_args(words)


if __name__ == "__main__":
    resource.setrlimit(resource.RLIMIT_NOFILE, 2 * resource.getrlimit(resource.RLIMIT_NOFILE)[1:])
    with tempfile.TemporaryDirectory(prefix="acknowledgements-") as scratch:
        print(report(*measure(command_line(), Path(scratch))))
