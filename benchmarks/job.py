"""What saves and a restore cost a job on `Runner`, whose agents share its process. It checks the job's data.

    python benchmarks/job.py                       # 4,000 rollouts, with snapshots of 1 KB.
    python benchmarks/job.py --kb 100 ../old       # Another checkout's rollbook, with its own environment.
    python benchmarks/job.py --rolling 64
    python benchmarks/job.py --model-s 40 --tool-s 1 --warm-s 20 --publish 0  # Most are in calls.

The job takes its steps, is killed, and is run again for one more. Each call tells the stub how long to take.
A call's wait is all that it took beyond that, from when its tool was due to end, so a blocked loop counts.
One that was sent in the first rush or in an earlier save is left out. It needs four free cores.
"""

import argparse
import json
import math
import signal
import statistics
import subprocess
import sys
import tempfile
import time
from collections import Counter
from pathlib import Path
from types import SimpleNamespace

from rig.checkouts import BENCHMARKS, environment, python_of, quantile_ms, running

from rollbook.system.open_files import raise_open_file_limit

OPTIONS = {
    "rollouts": (4000, "alive at once"),
    "kb": (1.0, "the mean size of a snapshot as its rollout begins"),
    "sent_kb": (4.0, "how much of that its calls send"),
    "rolling": (0, "`snapshots_at_once`, or 0 for one pause"),
    "saves": (5, "before the kill"),
    "tool_s": (40.0, "the mean time between an agent's calls"),
    "model_s": (0.5, "the mean time of a reply"),
    "step_s": (4.0, "the time of a training step"),
    "warm_s": (5.0, "before the first step"),
    "publish": (1, "0 leaves it out, since a long reply that it has aborted is still late at the next save"),
    "hosts": (3, "of the cluster"),
    "workers": (1, "on each host"),
    "port": (8400, "the first of 1,000"),
}
AFTER_S = 1.0
"""A reply that is due so soon after a save may still have met it."""


def run_job(folder, options, name, saves):
    settings = json.dumps(vars(options) | {"saves": saves, "out": name})
    command = [python_of(options.checkout), "-m", "rig.trainer", settings]
    with running(command, cwd=folder, env=environment(options.checkout, BENCHMARKS)) as job:
        if job.wait() != -signal.SIGKILL or not (folder / name).exists():
            sys.exit(f"The job failed, with status {job.returncode}.")
    return SimpleNamespace(**json.loads((folder / name).read_text()))


def run_both_jobs(folder, options):
    stub = "--stub-args=--vary"
    shape = f"--hosts={options.hosts}", f"--workers={options.workers}", f"--shards={2 * options.hosts}"
    shape += (f"--port={options.port}",)
    command = [python_of(options.checkout), "-m", "rollbook", "up", "--dir", folder / "run", stub, *shape]
    with running(
        [*command, "--json"], env=environment(options.checkout), stdout=subprocess.DEVNULL
    ) as cluster:
        try:
            while not (folder / "run/cluster.json").exists():
                if cluster.poll() is not None:
                    sys.exit("The cluster did not start.")
                time.sleep(0.1)
            return run_job(folder, options, "killed", options.saves), run_job(folder, options, "resumed", 1)
        finally:
            cluster.terminate()
            cluster.wait()


def problems(killed, resumed):
    yield from killed.wrong + resumed.wrong
    used, trained = killed.ended | resumed.ended, killed.trained + resumed.trained
    for rollout, samples, calls in trained:
        if (samples, calls) != (1, used.get(rollout)):
            yield f"{rollout} used {used.get(rollout)}, and has {samples} samples that train on {calls}."
    for call, times in Counter(call for _, _, calls in trained for call in calls).items():
        if times > 1:
            yield f"{call} was trained on {times} times."
    # The last checkpoint may have been refused, or still under way at the kill.
    fits = [[*misfits(cut, killed, resumed)] for cut in reversed(killed.cuts.values())]
    if behind := fits.index(best := min(fits, key=len)):
        print(f"The job went on from {behind} before its last checkpoint.", file=sys.stderr)
    yield from best


def misfits(cut, killed, resumed):
    for rollout, (_, replies) in cut.items():
        found = resumed.restored.get(rollout)
        if found != replies and not (found is None and rollout in killed.ended):
            yield f"{rollout} had {replies} replies at its snapshot, and went on from {found}."
    for rollout in resumed.restored.keys() - cut.keys():
        yield f"{rollout} went on, and gave no snapshot."


def phases(job, name):
    """Each with the waits of the calls that met it, and the longest that the agents' loop was blocked."""
    warm = next(each["began"] for each in job.phases if each["name"] == "train")
    saves = [(each["began"], each["ended"]) for each in job.phases if each["name"] == "save"]
    for phase in (SimpleNamespace(**each) for each in job.phases if each["name"] == name):
        began, ended = phase.began, phase.ended + (0 if name == "train" else AFTER_S)
        last = ended if name == "train" else math.inf  # A call that outlasts it has met the save.
        earlier = [(0, warm), *(each for each in saves if each[1] < began)]
        calls = [
            (due, end)
            for asked, due, end in job.calls
            if end < last and not any(start < asked < stop for start, stop in earlier)
        ]
        phase.waits = [end - due for due, end in calls if due < ended and end > began]
        phase.wait_s, phase.took_s = max(phase.waits, default=0), phase.ended - began
        phase.block_s = max((end - due for due, end in job.blocks if due < ended and end > began), default=0)
        times = [at - began for cut in job.cuts.values() for at, _ in cut.values() if began < at < ended]
        phase.snapshots = "/".join(f"{quantile_ms(times, share):.0f}" for share in (0, 0.5, 0.9, 1))
        yield phase


def report(killed, resumed):
    saves = [*phases(killed, "save")]
    print("save  took s  CPU s  longest wait s  p99 s  calls  block s  KB each  MB  peak MB  snapshots at ms")
    for name, each in [*enumerate(saves, 1), ("next", *phases(resumed, "save"))]:
        print(
            f"{name:>4} {each.took_s:7.2f} {each.cpu_s:6.2f} {each.wait_s:15.3f} "
            f"{quantile_ms(each.waits, 0.99) / 1000:6.3f} {len(each.waits):6} {each.block_s:8.3f} "
            f"{each.kb:8.1f} {each.mb:4} {each.peak_mb:7}  {each.snapshots}"
        )
    for name, label in ("train", "With no save"), ("publish", "publish"):
        if not (found := [*phases(killed, name)]):
            continue
        waits = [wait for each in found for wait in each.waits]
        print(
            f"{label}: {statistics.median(each.took_s for each in found):.2f} s, "
            f"waits of {quantile_ms(waits, 0.5):.0f} ms (median) to {quantile_ms(waits, 1):.0f} ms, "
            f"longest block {max(each.block_s for each in found):.3f} s"
        )
    restore, start = (next(phases(resumed, name)) for name in ("restore", "start"))
    print(
        f"restore: {restore.took_s:.2f} s, then {start.took_s:.2f} s to a batch, peak {start.peak_mb} MB. "
        f"{len(resumed.restored)} agents went on. Checked {killed.rows + resumed.rows} rows and "
        f"{len(killed.trained + resumed.trained)} results."
    )
    waits, times = [each.wait_s for each in saves], [each.took_s for each in saves]
    print(
        f"wait median {statistics.median(waits):.3f} s, worst {max(waits):.3f} s; "
        f"save median {statistics.median(times):.2f} s, worst {max(times):.2f} s; "
        f"block {max(each.block_s for each in saves):.3f} s; peak {saves[-1].peak_mb} MB; "
        f"restore {restore.took_s:.2f} s"
    )


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("checkout", nargs="?", default=str(BENCHMARKS.parent))
    for name, (default, meaning) in OPTIONS.items():
        flag = f"--{name.replace('_', '-')}"
        parser.add_argument(flag, type=type(default), default=default, help=f"{meaning} ({default})")
    options = parser.parse_args()
    raise_open_file_limit()
    with tempfile.TemporaryDirectory() as scratch:
        killed, resumed = run_both_jobs(Path(scratch), options)
    wrong = [*problems(killed, resumed)]
    report(killed, resumed)
    if wrong:
        sys.exit("\n".join([*wrong[:10], f"{len(wrong)} things are wrong."]))


if __name__ == "__main__":
    main()
