"""A week of training in minutes: whether a `Runner`'s disks and archive stay flat with no operator.

    python benchmarks/week.py --steps 144 --day 24

A step stands for ten minutes, and ends in a save. The trainer keeps its last three folders. At the end
of each day it stops with work unsaved and resumes, every few days in a new cluster.
Each line of JSON has the sizes in MB at that step, and the median seconds of the saves since the line before.
"""

import argparse
import base64
import json
import os
import re
import resource
import shutil
import statistics
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from random import Random

import aiohttp

from rollbook import Rollbook, Runner
from rollbook.adapters.storage.space import bytes_under
from rollbook.trainers import Episode, Outcome

FOLDERS, TURNS, TOOL_BYTES = 3, 4, 3000


async def agent(episode: Episode) -> Outcome:
    random, messages = Random(episode.task), list[dict[str, str]]()
    async with aiohttp.ClientSession(headers={"Authorization": f"Bearer {episode.key}"}) as session:
        for _ in range(TURNS):
            messages.append(
                {"role": "user", "content": base64.b64encode(random.randbytes(TOOL_BYTES)).decode()}
            )
            body = {"model": "stub", "messages": messages}
            async with session.post(f"{episode.base_url}/chat/completions", json=body) as answer:
                answer.raise_for_status()
                reply = await answer.json()
            messages.append({"role": "assistant", "content": reply["choices"][0]["message"]["content"]})
    return Outcome(1, reply["id"])


@contextmanager
def cluster(root: Path, options: list[str]) -> Iterator[Path]:
    shutil.rmtree(directory := root / "cluster", ignore_errors=True)
    command = [sys.executable, "-m", "rollbook", "up", "--dir", str(directory), "--workers", "1"]
    command += ["--control", "etcd"]
    command += ["--archive", str(root / "archive"), "--stub-args", "--latency 0", *options]
    with subprocess.Popen(command, stdout=subprocess.DEVNULL) as up:
        try:
            while not (directory / "cluster.json").exists():
                assert up.poll() is None
                time.sleep(0.05)
            yield directory
        finally:
            up.terminate()


def memory() -> dict[str, float]:
    """Of the trainer, and of the largest process of each kind that it has started."""

    def resident(pid: int) -> float:
        return round(int(Path(f"/proc/{pid}/statm").read_text().split()[1]) * resource.getpagesize() / 1e6)

    def descendants(pid: int) -> Iterator[int]:
        for listing in Path(f"/proc/{pid}/task").glob("*/children"):
            for child in map(int, listing.read_text().split()):
                yield from (child, *descendants(child))

    found = {"trainer_memory": resident(os.getpid())}
    for pid in descendants(os.getpid()):
        command = Path(f"/proc/{pid}/cmdline").read_text().split("\0")
        for kind in {"worker", "keeper", "etcd"}.intersection(
            re.split("[./]", each)[-1] for each in command[:4]
        ):
            found[f"{kind}_memory"] = max(resident(pid), found.get(f"{kind}_memory", 0))
    return dict(sorted(found.items()))


def sizes(root: Path) -> dict[str, float]:
    def megabytes(pattern: str) -> float:
        return round(max(map(bytes_under, root.glob(pattern)), default=0) / 1e6, 1)

    book = Rollbook.from_dir(root / "cluster")
    return {
        "fullest_ledger": megabytes("cluster/h*/ledger"),
        "fullest_released": megabytes("cluster/h*/released"),
        "largest_index": round(
            max(each.stat().st_size for each in root.glob("cluster/h*/ledger/*.index")) / 1e6, 2
        ),
        "control_store": megabytes("cluster/h*/etcd"),
        "logs": round(sum(each.stat().st_size for each in root.glob("cluster/h*/*.log*")) / 1e6, 1),
        **memory(),
        "archive": megabytes("archive"),
        "archive_files": sum(1 for _ in root.glob("archive/*/*")),
        "archived": sum(1 for _ in root.glob("archive/*/*.manifest")),
        "in_cluster": len(list(book.checkpoints())),
        "crowded": len(book.status().crowded),
    }


def day(root: Path, steps: range, rollouts: int) -> None:
    job, saves = root / "job", list[float]()

    def run(step: int) -> list[str]:
        keys = [f"{step}.{number}" for number in range(rollouts)]
        for started in [runner.start(key, key) for key in keys]:
            assert [len(sample.calls) for sample in started.result().samples] == [TURNS]
        return keys

    with Runner(root / "cluster", agent, job) as runner:
        runner.restore(job / str(steps.start), steps.start)
        for step in steps:
            runner.set_weights(step)
            runner.release(run(step))
            began = time.monotonic()
            runner.save(job / str(step + 1), step + 1)
            saves.append(time.monotonic() - began)
            shutil.rmtree(job / str(step + 1 - FOLDERS), ignore_errors=True)
            if len(saves) == len(steps) // 2:
                line = {"step": step + 1, **sizes(root), "save_s": round(statistics.median(saves), 2)}
                print(json.dumps(line), flush=True)
                saves.clear()
        runner.set_weights(steps.stop + 1)  # No folder has these weights, so the next job discards this work.
        run(steps.stop)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--steps", type=int, default=144)
    parser.add_argument("--day", type=int, default=24, help="Steps between two resumes.")
    parser.add_argument("--days-a-cluster", type=int, default=2)
    parser.add_argument("--rollouts", type=int, default=32, help="In a step.")
    given, options = parser.parse_known_args()  # The rest go to `rollbook up`.
    starts = range(0, given.steps, given.day)
    with tempfile.TemporaryDirectory() as folder:
        for first in range(0, len(starts), given.days_a_cluster):
            with cluster(Path(folder), options):
                for start in starts[first : first + given.days_a_cluster]:
                    day(Path(folder), range(start, start + given.day), given.rollouts)


if __name__ == "__main__":
    main()
