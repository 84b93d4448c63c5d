"""What a call of token ids costs, by the length of its prompt and the number of calls before it.

    python journal/experiments/token_ids.py

It starts three hosts and the stub. Each figure is the median time of a call through rollbook, beside that of
the same request sent straight to the stub.
"""

import statistics
import tempfile
import time
from pathlib import Path
from urllib.request import Request, urlopen

import msgspec

from tests.engines.support import running_engine
from tests.support.cluster import running_cluster

CASES = [(100, 30), (4_000, 30), (32_000, 30), (200_000, 30), (100, 1000)]
"""The ids in the first prompt, and the calls in the rollout. The last 20 are timed."""


def timed(key: str, url: str, ids: list[int]) -> tuple[float, list[int]]:
    body = msgspec.json.encode({"prompt": ids, "return_token_ids": True, "stub": {"tokens": 4}})
    began = time.perf_counter()
    with urlopen(Request(url, body, {"Authorization": f"Bearer {key}"})) as response:
        answer = response.read()
    return time.perf_counter() - began, msgspec.json.decode(answer)["choices"][0]["token_ids"]


def main() -> None:
    with (
        tempfile.TemporaryDirectory() as directory,
        running_engine("vllm") as engine,
        running_cluster(Path(directory, "run"), upstreams=[engine.url]) as cluster,
    ):
        print("    ids  calls  rollbook ms  stub ms")
        for size, calls in CASES:
            url, ours, theirs = f"{cluster.next_worker()}/r/r{size}-{calls}/v1/completions", [], []
            ids = [at * 7919 % 150_000 for at in range(size)]
            for left in range(calls, 0, -1):
                took, reply = timed(cluster.token, url, ids)
                if left <= 20:
                    ours.append(took)
                    theirs.append(timed("", f"{engine.url}/completions", ids)[0])
                ids += [*reply, 7]
                engine.requests.clear()
            ms = [1e3 * statistics.median(each) for each in (ours, theirs)]
            print(f"{len(ids):7} {calls:6} {ms[0]:12.1f} {ms[1]:8.1f}")


if __name__ == "__main__":
    main()
