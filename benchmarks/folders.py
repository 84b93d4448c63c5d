"""What a job's directory costs its saves and restores: many earlier folders, one for all steps, an archive.

    python benchmarks/folders.py                     # 300 earlier folders, and then 4,000 tasks of 100 KB.
    python benchmarks/folders.py --earlier 0 --one-folder
    ../old/.venv/bin/python benchmarks/folders.py    # Another checkout's rollbook.

Each agent makes one call and then waits. The job resumes on its cluster, and then on a new one from the
archive, and every agent checks what it gets back. It needs ports 8400 to 9399.
"""

import argparse
import asyncio
import resource
import tempfile
import time
from pathlib import Path
from unittest.mock import patch

import aiohttp
from rig import text
from week import cluster

from rollbook import Runner

CODE = "".join(text.lines()).replace("→", "-")
EARLY_TASKS = 40
"""In each earlier folder, since hundreds of full ones would fill a disk."""


class Agents:
    def __init__(self, kb):
        self._kb, self._calling, self.ready, self.restored = kb, asyncio.Semaphore(32), 0, 0

    async def __call__(self, episode):
        starts = [(episode.task * 7919 + turn * 1009) % (len(CODE) - 1000) for turn in range(self._kb)]
        history = [{"role": "user", "content": CODE[start : start + 950]} for start in starts]
        if episode.restored:
            self.restored += episode.restored == history
            history = episode.restored
        else:
            url, body = f"{episode.base_url}/chat/completions", {"model": "stub", "messages": history[:1]}
            async with self._calling, aiohttp.ClientSession(raise_for_status=True) as http:
                headers = {"Authorization": f"Bearer {episode.key}"}
                await (await http.post(url, json=body, headers=headers)).read()

        async def snapshot(checkpoint):
            return history

        episode.snapshot, self.ready = snapshot, self.ready + 1
        await asyncio.Event().wait()

    def start(self, runner, count):
        for number in range(count):
            runner.start(str(number), number)
        while self.ready < count:
            time.sleep(0.05)


def timed(name, work, *arguments):
    began, cpu_s = time.monotonic(), time.process_time()
    work(*arguments)
    took_s, cpu_s = time.monotonic() - began, time.process_time() - cpu_s
    print(f"{name:26} {took_s:6.2f} s {cpu_s:6.2f} s of CPU", flush=True)


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    for name, default in ("tasks", 4000), ("kb", 100), ("earlier", 300), ("saves", 3):
        parser.add_argument(f"--{name}", type=int, default=default)
    parser.add_argument("--one-folder", action="store_true")
    options = parser.parse_args()
    last = options.earlier + options.saves
    with tempfile.TemporaryDirectory() as scratch:
        root, job = Path(scratch), Path(scratch, "job")

        def folder(step):
            return job / ("latest" if options.one_folder else str(step))

        with cluster(root, []) as directory:
            with Runner(directory, agents := Agents(options.kb), job) as runner:
                agents.start(runner, min(EARLY_TASKS, options.tasks))
                with patch("rollbook.trainers.notices.GAP_S", 0):
                    for step in range(1, options.earlier + 1):
                        runner.save(folder(step), step)
                agents.start(runner, options.tasks)
                for step in range(options.earlier + 1, last + 1):
                    timed("save", runner.save, folder(step), step)
                print(f"peak {resource.getrusage(resource.RUSAGE_SELF).ru_maxrss // 1000} MB")
            with Runner(directory, Agents(options.kb), job) as runner:
                timed("restore", runner.restore, folder(last), last)
        with cluster(root, []) as directory, Runner(directory, agents := Agents(options.kb), job) as runner:
            timed("restore on a new cluster", runner.restore, folder(last), last)
            timed("start every agent", agents.start, runner, options.tasks)
            timed("save", runner.save, folder(last + 1), last + 1)
            assert agents.restored == options.tasks, f"Only {agents.restored} went on from their snapshots."


if __name__ == "__main__":
    main()
