"""A real trainer's job, in the environment that scripts/test-trainers makes, and what it trained on."""

import json
import os
import signal
import subprocess
from collections import Counter, defaultdict
from contextlib import suppress
from pathlib import Path

import numpy as np

from rollbook import Rollbook
from tests.support.waiting import until

HERE = Path(__file__).parent
EXAMPLES = HERE.parents[1] / "examples" / "trainers"
PROGRAMS = HERE / "programs"
ENVIRONMENTS = HERE.parents[1] / ".tools" / "trainers"
REAL_SERVER = os.environ.get("MODEL_SERVER")
"""A vLLM server of SmolLM2-135M-Instruct, started as reload_weights.py says, in place of the stub."""
PATIENCE_S = 900
GROUP = 2


class Job:
    def __init__(self, directory, cluster, server, trainer, prompts, **columns):
        self.dir, self.cluster, self.book = directory, cluster, Rollbook.from_dir(cluster.dir)
        self.prompts, self.checkpoints = directory / "prompts.jsonl", directory / "checkpoints"
        rows = [
            {
                "prompt": [{"role": "user", "content": f"What is {n} plus {n}?"}],
                "number": n,
                "data_source": "sums",
            }
            | {"reward_model": {"ground_truth": str(2 * n)}}
            | columns
            for n in range(prompts)
        ]
        self.prompts.write_text("".join(json.dumps(row) + "\n" for row in rows))
        # Without this file, Ray asks the clouds' metadata services where it is.
        (directory / "ray_bootstrap_config.yaml").write_text("{}")
        self._environment = os.environ | {
            "HOME": str(directory),
            "PATH": f"{ENVIRONMENTS / trainer / 'bin'}:{os.environ['PATH']}",
            "PYTHONPATH": f"{HERE.parents[1] / 'src'}:{EXAMPLES}:{PROGRAMS}",
            "MODEL_SERVER": server,
            "HF_HUB_OFFLINE": "1",
            "PYTHONDONTWRITEBYTECODE": "",  # Installing compiled nothing, since most of it is never imported.
            "OMP_NUM_THREADS": "1",
            "GLOO_SOCKET_IFNAME": "lo",
            "RAY_USAGE_STATS_ENABLED": "0",
            "RAY_ENABLE_WINDOWS_OR_OSX_CLUSTER": "0",  # On any system, this keeps Ray on loopback.
        }
        self.runs = []
        """Each one's folder of notes."""
        self._process = None

    def start(self, *command, stuck=(), **environment):
        self.runs.append(notes := self.dir / f"notes-{len(self.runs)}")
        notes.mkdir()
        with open(notes / "log", "w") as log:
            self._process = subprocess.Popen(
                list(map(str, command)),
                env=self._environment | {"NOTES": str(notes), "STUCK": json.dumps(list(stuck))} | environment,
                cwd=self.dir,
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=log,
                start_new_session=True,
            )

    def output(self):
        return (self.runs[-1] / "log").read_text()

    def log(self):
        """For a failure's message."""
        return self.output()[-8000:]

    def wait_for(self, condition):
        until(lambda: self._process.poll() is not None or condition(), self.log, PATIENCE_S)
        assert self._process.poll() is None, self.log()

    def wait(self, status=0):
        until(lambda: self._process.poll() is not None, self.log, PATIENCE_S)
        assert self._process.returncode == status, self.log()

    def terminate(self, status):
        self._process.terminate()
        self.wait(status)

    def terminate_all(self):
        """As Slurm does."""
        for pid in _members({self._process.pid}):
            with suppress(ProcessLookupError):
                os.kill(pid, signal.SIGTERM)
        until(lambda: self._process.poll() is not None, self.log, PATIENCE_S)

    def kill(self):
        """Ray's workers have process groups of their own, and torchrun's ranks have sessions."""
        if not self._process:
            return
        sessions = {self._process.pid}
        while members := _members(sessions):
            for pid in members:
                with suppress(ProcessLookupError):
                    os.kill(pid, signal.SIGKILL)
        self._process.wait()
        self._process = None

    def saved(self, folder):
        with suppress(FileNotFoundError):
            return list(
                json.loads((self.checkpoints / folder / "rollbook.json").read_text())["tasks"].values()
            )
        return []

    def first_folder(self):
        """The one that stands in for a checkpoint of step 0."""
        return next((each.name for each in self.checkpoints.glob("_rollbook-start-*")), "none")

    def stuck_in(self, folder):
        """The calls so far of each rollout that was saved as it waited for its tool."""
        under_way = [each for each in self.saved(folder) if each.get("snapshot", {}).get("stuck")]
        return {each["rollout"]: each["snapshot"]["calls"] for each in under_way}

    def notes(self, run, name):
        files = self.runs[run].glob(f"{name}*.jsonl")
        return [json.loads(line) for file in files for line in file.read_text().splitlines()]

    def check(self, *, resumed_from, prompts, under_way, epochs=1):
        """Returns the samples that the last weights have learned from."""
        before = [each for each in self.notes(0, "trained") if each["step"] <= resumed_from]
        after = self.notes(1, "trained")
        assert min(each["step"] for each in after) == resumed_from + 1
        agents = {each["rollout"]: each for run in (0, 1) for each in self.notes(run, "agents")}
        by_rollout = defaultdict(list)
        for sample in before + after:
            by_rollout[sample["rollout"]].append(sample)
        counts = Counter(agents[each]["number"] for each in by_rollout)
        assert counts == dict.fromkeys(range(prompts), GROUP * epochs)

        for rollout, trained in by_rollout.items():
            recorded = self.book.samples(rollout)
            assert len(recorded) > 1
            spans = [span for sample in recorded for span in sample.spans if span.trained]
            assert sorted(span.call for span in spans) == sorted(agents[rollout]["calls"])
            (reward,) = {each["reward"] for each in trained}
            assert reward == (agents[rollout]["reward"] or reward) > 0
            assert sorted((each["ids"], each["mask"], each["logprobs"]) for each in trained) == sorted(
                (each.token_ids.tolist(), each.loss_mask.tolist(), each.logprobs.astype(np.float32).tolist())
                for each in recorded
            )
        for rollout, calls in under_way.items():
            assert rollout in by_rollout
            assert agents[rollout]["calls"][: len(calls)] == calls
        return before + after

    def versions(self, rollout):
        return {int(each.version) for sample in self.book.samples(rollout) for each in sample.weight_versions}


def distance(sample, one, other):
    """The most that two kinds of logprob differ by, on a token that is trained on."""
    return float(np.abs((np.array(sample[one]) - sample[other]) * sample["mask"]).max())


def _members(sessions):
    """The live processes of these sessions. The sessions that their children lead are added to the set."""
    processes = {}
    for stat in Path("/proc").glob("[0-9]*/stat"):
        with suppress(OSError):
            state, parent, _, session = stat.read_text().rpartition(")")[2].split()[:4]
            if state != "Z":
                processes[int(stat.parent.name)] = int(parent), int(session)
    members = {pid for pid, (_, session) in processes.items() if session in sessions}
    new = {pid for pid, (parent, session) in processes.items() if parent in members and session == pid}
    if new <= sessions:
        return members
    sessions |= new
    return _members(sessions)
