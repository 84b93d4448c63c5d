"""One roll whose snapshots take minutes, with a stock SDK by every route. It needs nginx and HAProxy.

python -m tests.cluster.measure_long_holds SECONDS
"""

import asyncio
import itertools
import signal
import socket
import sys
import tempfile
import time
from contextlib import AsyncExitStack
from pathlib import Path

import openai

from rollbook import AsyncRollbook
from rollbook.adapters.net.client_socket import ignore_peer
from rollbook.drill.races.proxies import running_proxy
from rollbook.drill.settings import Proxy
from tests.support.cluster import ROLLBOOK, running_cluster

SO_DETACH_FILTER = 27


def play(stream):
    """Three calls, with a tool of 3 s after each. SIGUSR1 pauses its sockets, and SIGUSR2 ends that."""

    def each_socket(act):
        for link in Path("/proc/self/fd").iterdir():
            if link.is_symlink() and str(link.readlink()).startswith("socket:"):
                with socket.fromfd(int(link.name), socket.AF_INET, socket.SOCK_STREAM) as sock:
                    act(sock)

    def hear_again(sock):
        sock.setsockopt(socket.SOL_SOCKET, SO_DETACH_FILTER, 0)

    signal.signal(signal.SIGUSR1, lambda *_: each_socket(ignore_peer))
    signal.signal(signal.SIGUSR2, lambda *_: each_socket(hear_again))
    client, messages = openai.OpenAI(max_retries=0), [{"role": "user", "content": "Go."}]
    for _ in range(3):
        began = time.monotonic()
        reply = client.chat.completions.create(model="m", messages=messages, stream=stream)
        if stream:
            text = "".join(each.choices[0].delta.content or "" for each in reply if each.choices)
        else:
            text = reply.choices[0].message.content
        messages += [{"role": "assistant", "content": text}, {"role": "user", "content": "Go on."}]
        print(f"{time.monotonic() - began:.1f}", flush=True)
        time.sleep(3 + (len(messages) == 3) * 17)  # The first lasts until all have started.


async def measure(cluster, seconds):
    book, agents = AsyncRollbook.from_dir(cluster.dir), {}
    workers = [url for host in cluster.hosts for url in host.workers]
    async with AsyncExitStack() as stack:
        routes = {"direct": workers[0]}
        for name in "nginx", "haproxy":
            proxy = running_proxy(Proxy(name), cluster.dir.with_name(name), workers)
            routes[name] = await stack.enter_async_context(proxy)
        ways = [*itertools.product(routes, ["sdk", "exec"], ["whole", "stream"], ["running"])]
        ways += itertools.product(["direct"], ["sdk"], ["whole", "stream"], ["paused"])
        for way in ways:
            rollout = ".".join(way)
            url, key = f"{routes[way[0]]}/r/{rollout}", book.key(rollout)
            agents[rollout] = process = await asyncio.create_subprocess_exec(
                *([ROLLBOOK, "exec", "--"] if way[1] == "exec" else []),
                *(sys.executable, "-m", __spec__.name, way[2]),
                env={
                    "ROLLOUT_URL": url,
                    "ROLLOUT_KEY": key,
                    "OPENAI_BASE_URL": f"{url}/v1",
                    "OPENAI_API_KEY": key,
                },
                stdout=asyncio.subprocess.PIPE,
            )
            stack.callback(lambda process=process: process.returncode is None and process.terminate())
        for process in agents.values():
            await process.stdout.readline()

        async def snapshot(rollout):
            if paused := rollout.endswith("paused"):
                agents[rollout].send_signal(signal.SIGUSR1)
            await asyncio.sleep(seconds)
            if paused:
                agents[rollout].send_signal(signal.SIGUSR2)

        async with book.rolling("slow", limit_s=1000, hold_limit_s=seconds + 30) as roll:
            await roll.each(snapshot, when="in_call")
        print(roll.committed.state, roll.committed.counts, roll.committed.progress, roll.failures, flush=True)
        for rollout, process in agents.items():
            waits, _ = await asyncio.wait_for(process.communicate(), 60)
            print(f"{rollout:32} exit {process.returncode}, later calls took", *waits.decode().split(), "s")


if __name__ == "__main__":
    if sys.argv[1] in ("whole", "stream"):
        play(sys.argv[1] == "stream")
    else:
        with (
            tempfile.TemporaryDirectory() as directory,
            running_cluster(Path(directory, "run"), workers=1) as up,
        ):
            asyncio.run(measure(up, float(sys.argv[1])))
