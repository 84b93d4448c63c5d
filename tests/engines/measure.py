"""Samples per rollout and the workers' CPU per call, with token-in mode and without.

uv run python -m tests.engines.measure                  # the stub, with long histories
uv run python -m tests.engines.measure URL MODEL        # a real engine that serves SmolLM2-135M-Instruct
"""

import os
import random
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from types import SimpleNamespace

from tests.engines.support import SMOL, samples
from tests.support.cluster import health, running_cluster
from tests.support.scene import Scene

ROLLOUTS = 8
SOURCE = "".join(path.read_text() for path in sorted(Path(os.__file__).parent.glob("a*.py")))


def cpu_s(pids):
    fields = (Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split() for pid in pids)
    return sum(int(each[11]) + int(each[12]) for each in fields) / os.sysconf("SC_CLK_TCK")


def measure(label, options, upstreams, fields, turns, result_chars, *, sticky=True):
    with (
        tempfile.TemporaryDirectory() as folder,
        running_cluster(Path(folder) / "run", hosts=1, upstreams=upstreams, options=options) as cluster,
    ):
        agents = Scene(cluster, SimpleNamespace()).agents(ROLLOUTS, **fields)
        pids = [health(worker)["pid"] for worker in cluster.workers]

        def play(seed, agent):
            rng = random.Random(seed)
            for turn in range(turns):
                agent.take(agent.ask(at=cluster.workers[0 if sticky else turn % 2], seed=100 * seed + turn))
                start = rng.randrange(len(SOURCE) - result_chars)
                agent.messages[-1] = {"role": "user", "content": SOURCE[start : start + result_chars]}

        before = cpu_s(pids)
        with ThreadPoolExecutor(ROLLOUTS) as pool:
            list(pool.map(play, range(ROLLOUTS), agents))
        per_call_ms = 1000 * (cpu_s(pids) - before) / (ROLLOUTS * turns)
        resident = int(Path(f"/proc/{pids[0]}/statm").read_text().split()[1]) * os.sysconf("SC_PAGESIZE")
        found = [samples(agent) for agent in agents]
        tokens = sum(len(sample.token_ids) for each in found for sample in each)
        print(
            f"{label}: {sum(map(len, found)) / ROLLOUTS:.2f} samples and {tokens // ROLLOUTS} tokens "
            f"a rollout, {per_call_ms:.1f} ms of worker CPU a call, {resident >> 20} MiB a worker",
            flush=True,
        )


def main(url=None, model=None):
    if url:
        plain, load = [], ([url], {"model": model, "temperature": 1, "max_tokens": 64}, 8, 200)
    else:
        plain, load = ["--stub-args", f"--tokenizer {SMOL} --latency 0 --tokens 100"], ([], {}, 33, 3500)
    measure("chat", plain, *load)
    measure("token-in", [*plain, "--tokenizer", SMOL], *load)
    if not url:
        measure("token-in, never the parent's worker", [*plain, "--tokenizer", SMOL], *load, sticky=False)


if __name__ == "__main__":
    main(*sys.argv[1:])
