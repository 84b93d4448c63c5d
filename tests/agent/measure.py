"""What the agents' client and `base_url` cost, against one host with a model that takes no time.

python -m tests.agent.measure
"""

import asyncio
import itertools
import statistics
import tempfile
import time
from pathlib import Path

import openai

from rollbook import Rollbook
from rollbook.agent import AsyncHttpClient, HttpClient
from rollbook.drill.processes import running
from tests.support.cluster import running_cluster
from tests.support.http import bearer, fetch

ROUNDS, SIZES = 5, {1_000: 150, 128_000: 40, 2_000_000: 6}
serials = itertools.count()


def cluster_cpu_s(cluster):
    """Of its workers and keeper."""
    pids = [
        each.pid
        for each in running()
        if "rollbook.server" in (words := " ".join(each.command)) and str(cluster.dir) in words
    ]
    return sum(int(Path(f"/proc/{pid}/schedstat").read_text().split()[0]) for pid in pids) / 1e9


def timed(cluster, work, count):
    """Milliseconds for each: of waiting, of this process's CPU, and of the cluster's."""
    before = cluster_cpu_s(cluster), time.perf_counter(), time.process_time()
    for _ in range(count):
        work()
    spent = (
        time.perf_counter() - before[1],
        time.process_time() - before[2],
        cluster_cpu_s(cluster) - before[0],
    )
    return [1000 * each / count for each in spent]


def conversation(book, runner, size, *, asynchronous, ours):
    """Each call quotes the same first reply, so that all are of one size."""
    rollout, kind = f"r{next(serials)}", openai.AsyncOpenAI if asynchronous else openai.OpenAI
    http = (AsyncHttpClient if asynchronous else HttpClient)() if ours else None
    client = kind(base_url=book.base_url(rollout), api_key=book.key(rollout), http_client=http)
    history = [{"role": "user", "content": "Fix the test. " * (size // 14)}]

    def turn():
        reply = client.chat.completions.create(model="m", messages=history)
        reply = runner.run(reply) if asynchronous else reply
        history[3:] = []
        history.extend(
            [
                {"role": "assistant", "content": reply.choices[0].message.content},
                {"role": "user", "content": str(next(serials))},
            ][len(history) > 1 :]
        )

    turn()
    return turn


def main(cluster, runner):
    book = Rollbook.from_dir(cluster.dir)

    def show(name, runs):
        waited, own, theirs = (statistics.median(each) for each in zip(*runs, strict=True))
        print(f"{name:32} {waited:8.2f} ms {own:7.2f} ms of its CPU {theirs:7.2f} ms of the cluster's")

    for (size, count), asynchronous in itertools.product(SIZES.items(), (False, True)):
        runs = {False: [], True: []}
        for _, ours in itertools.product(range(ROUNDS), runs):
            turn = conversation(book, runner, size, asynchronous=asynchronous, ours=ours)
            runs[ours].append(timed(cluster, turn, count))
        for ours, each in runs.items():
            show(f"{size} B, {'async' if asynchronous else 'sync'}, {'ours' if ours else 'SDK'}", each)

    base, key = book.base_url("alone"), bearer(book.key("alone"))
    body = {"model": "m", "messages": [{"role": "user", "content": "Hi"}]}
    asking = key | {"Rollbook-Receipts": "none"}
    given = [
        fetch("POST", f"{base}/chat/completions", body, asking).headers["Rollbook-Receipt"]
        for _ in range(100 * ROUNDS)
    ]
    works = {
        "a receipt by itself": lambda: fetch(
            "POST", f"{base}/receipts", None, key | {"Rollbook-Receipts": given.pop()}
        ),
        "a probe": lambda: fetch("POST", f"{base}/receipts", None, key),
        "/healthz": lambda: fetch("GET", f"{cluster.workers[0]}/healthz"),
        "base_url": lambda: book.base_url(f"r{next(serials)}"),
    }
    for name, work in works.items():
        show(name, [timed(cluster, work, 100) for _ in range(ROUNDS)])
    for count in 1, 1024:
        urls = [f"{book.engines().upstreams[0].removesuffix('/v1')}/{index}/v1" for index in range(count)]
        show(
            f"set_engines, {count}",
            [timed(cluster, lambda urls=urls: book.set_engines(urls), 1) for _ in range(ROUNDS)],
        )


if __name__ == "__main__":
    with (
        tempfile.TemporaryDirectory() as directory,
        running_cluster(
            Path(directory, "run"), hosts=1, workers=1, options=["--stub-args=--latency 0"]
        ) as cluster,
        asyncio.Runner() as runner,
    ):
        main(cluster, runner)
