"""The CPU that TLS adds to a call: `python -m tests.security.measure [ROUNDS]`.

Three clusters of three hosts run side by side and take turns, so that a busy machine affects them alike.
"""

import asyncio
import json
import ssl
import statistics
import sys
import tempfile
from collections import defaultdict
from contextlib import ExitStack, closing
from pathlib import Path

import aiohttp
import msgspec
from msgspec.structs import replace

from rollbook.config import tls
from rollbook.drill import processes
from rollbook.host.certificates import issue
from tests.host.support import ROLLBOOK, Groups, group_members, make_config
from tests.support.cluster import health
from tests.support.http import TRUSTED, bearer
from tests.support.ports import port_block
from tests.support.waiting import until

CALLERS, TURNS = 6, 33
PROMPT = "word " * 26_000


def start(stack, directory, *, peers, https):
    port, groups = stack.enter_context(port_block()), stack.enter_context(closing(Groups()))
    directory.mkdir()
    config = make_config(directory, port, 3, control="sqlite", sqlite=str(directory / "control.db"))
    config = replace(
        config, workers=1, certificates=str(directory / "tls"), encrypt_loopback=peers, https=https
    )
    issue(config)
    TRUSTED.load_verify_locations(directory / "tls" / tls.CA)
    (directory / "c.toml").write_bytes(msgspec.toml.encode(config))
    groups.start(ROLLBOOK, "stub", "--port", port + 999, "--latency", 0)
    node = [ROLLBOOK, "node", "--config", directory / "c.toml", "--log", directory / "log", "--host"]
    leaders = [groups.start(*node, host.name).pid for host in config.hosts]
    until(lambda: all(health(config.worker_urls(host.name)[0]) for host in config.hosts), "healthy hosts")
    return config, {pid for leader in leaders for pid in group_members(leader)}


async def play(config, name, *, reuse):
    async def rollout(number):
        url = f"{config.worker_urls(f'h{number % 3}')[0]}/r/{name}-{number}/v1/chat/completions"
        messages = [{"role": "user", "content": PROMPT}]
        for _ in range(TURNS):
            body = json.dumps({"model": "stub", "messages": messages, "stub": {"tokens": 300}}).encode()
            async with session.post(url, data=body, headers=bearer(config.token)) as response:
                reply = (await response.json())["choices"][0]["message"]
            messages += reply, {"role": "user", "content": "Go on."}

    trust = ssl.create_default_context(cafile=tls.https_ca(config))
    connector = aiohttp.TCPConnector(ssl=trust, force_close=not reuse)
    async with aiohttp.ClientSession(connector=connector) as session:
        await asyncio.gather(*map(rollout, range(CALLERS)))


def cpu_s(pids):
    return sum(process.cpu_s for process in processes.running() if process.pid in pids)


def main(rounds):
    with tempfile.TemporaryDirectory() as scratch, ExitStack() as stack:
        plain = start(stack, Path(scratch, "plain"), peers=False, https=False)
        peers = start(stack, Path(scratch, "peers"), peers=True, https=False)
        both = start(stack, Path(scratch, "both"), peers=True, https=True)
        cases = {
            "no TLS": (*plain, True),
            "no TLS, a connection for each call": (*plain, False),
            "between hosts": (*peers, True),
            "and to clients": (*both, True),
            "and a connection for each call": (*both, False),
        }
        costs = defaultdict(list)
        for turn in range(rounds + 1):
            for index, (case, (config, pids, reuse)) in enumerate(cases.items()):
                before = cpu_s(pids)
                asyncio.run(play(config, f"r{turn}-{index}", reuse=reuse))
                if turn:  # The first warms up.
                    costs[case].append(1000 * (cpu_s(pids) - before) / (CALLERS * TURNS))
        for case, each in costs.items():
            print(f"{case:36} {statistics.median(each):.2f} ms a call ({min(each):.2f} to {max(each):.2f})")


if __name__ == "__main__":
    main(int(sys.argv[1]) if sys.argv[1:] else 7)
