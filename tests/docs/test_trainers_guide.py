"""The functions of the trainer's guide, in a process that gets killed, with agents that are processes too.

What it trains on is compared with what each agent wrote down as it read.
"""

import ast
import json
import multiprocessing
import os
import signal
import subprocess
import sys
from contextlib import ExitStack
from functools import partial

import pytest

from rollbook import Rollbook, TimelineEnded
from tests.docs import sandboxed_agent
from tests.docs.pages import blocks
from tests.docs.sandboxed_agent import SUMMARY, TURNS, replace
from tests.support.cluster import running_cluster
from tests.support.upstream import running_upstream
from tests.support.waiting import until

OWN_FUNCTIONS = ["start_sandbox", "snapshot_sandboxes", "stop_sandboxes", "resume_sandbox"]
OWN_FUNCTIONS += ["train", "save_trainer", "load_trainer"]


def be_a_trainer(directory, pipe):
    """Calls the guide's functions when told to. Those that the guide leaves to its reader are the test's."""

    def ask_the_test(name, *arguments):
        pipe.send((name, arguments))
        return pipe.recv()

    os.chdir(directory)
    names = {name: partial(ask_the_test, name) for name in OWN_FUNCTIONS}
    for block in blocks("docs/trainer.md"):
        if any(isinstance(each, ast.FunctionDef) for each in ast.parse(block.code).body):
            exec(compile(block.code, block.place, "exec"), names)
    while True:
        name, arguments = pipe.recv()
        try:
            pipe.send(("returned", names[name](*arguments)))
        except Exception as error:
            pipe.send(("raised", error))


class Trainer:
    def __init__(self, lab):
        self._lab, context = lab, multiprocessing.get_context("spawn")
        self._pipe, theirs = context.Pipe()
        self._process = context.Process(target=be_a_trainer, args=(lab.directory, theirs))
        self._process.start()
        theirs.close()
        lab.callback(self.kill)

    def __call__(self, function, *arguments):
        self._pipe.send((function, arguments))
        while True:
            match self._pipe.recv():
                case "returned", value:
                    return value
                case "raised", error:
                    raise error
                case name, given:
                    self._pipe.send(getattr(self._lab, name)(*given))

    def kill(self):
        self._process.kill()
        self._process.join()


class Sandbox:
    def __init__(self, lab, rollout, state):
        self.rollout, self.task = rollout, state["task"]
        self._file = lab.directory / f"{rollout}.{os.urandom(4).hex()}.json"
        self._file.write_text(json.dumps(state))
        command = [sys.executable, sandboxed_agent.__file__, self._file, lab.directory / f"{self.task}.turns"]
        self.process = subprocess.Popen(command, stderr=subprocess.PIPE, text=True)
        lab.enter_context(self.process)
        lab.callback(self.kill)

    @property
    def state(self):
        return json.loads(self._file.read_text())

    @property
    def read(self):
        return self.state["read"]

    def kill(self):
        self.process.kill()
        self.process.wait()


class Lab(ExitStack):
    """The sandboxes and the weights, which are the ids that each task was trained on."""

    def __init__(self, directory, upstream, cluster):
        super().__init__()
        self.directory, self.upstream, self.cluster = directory, upstream, cluster
        self.sandboxes, self.trained = {}, []
        self.read = {}
        """By rollout, as of its last ending."""
        self.unreachable = set()
        """Tasks whose sandboxes can be neither snapshotted nor stopped."""
        self.before_snapshots = self.after_snapshots = lambda: None

    def start_sandbox(self, rollout, task, url, key):
        state = {"task": task, "url": url, "key": key, "messages": [], "read": []}
        self.resume_sandbox(rollout, state)

    def resume_sandbox(self, rollout, snapshot):
        self.sandboxes[snapshot["task"]] = Sandbox(self, rollout, snapshot)

    def snapshot_sandboxes(self):
        self.before_snapshots()
        taken = {each.rollout: each.state for each in self._reachable() if each.process.poll() is None}
        self.after_snapshots()
        return taken

    def stop_sandboxes(self):
        for each in self._reachable():
            each.kill()
        survivors = [self.sandboxes[task].rollout for task in self.unreachable]
        self.sandboxes, self.unreachable = {}, set()
        return survivors

    def _reachable(self):
        return [each for task, each in self.sandboxes.items() if task not in self.unreachable]

    def train(self, samples, reward):
        calls = [span.call for sample in samples for span in sample.spans if span.trained]
        self.trained.append([samples[0].rollout, calls])

    def save_trainer(self):
        return self.trained

    def load_trainer(self, trained):
        self.trained = trained

    def allow(self, turns, *tasks):
        for task in tasks:
            replace(self.directory / f"{task}.turns", str(turns))

    def start(self, trainer, *tasks):
        self.allow(0, *tasks)
        for task in tasks:
            trainer("start", task)

    def play(self, turns, *tasks):
        self.allow(turns, *tasks)
        until(lambda: all(len(self.sandboxes[task].read) == turns for task in tasks), f"{turns} turns")

    def stall(self, *tasks):
        """Returns once each one's next call is generating."""
        for task in tasks:
            self._stall(task, len(self.upstream.requests[task]))

    def _stall(self, task, asked):
        self.upstream.stalled.add(task)
        self.allow(len(self.sandboxes[task].read) + 1, task)
        until(lambda: len(self.upstream.requests[task]) > asked, f"a call of {task}")

    def finish(self, trainer, *tasks):
        self.allow(TURNS, *tasks)
        for sandbox in [self.sandboxes.pop(task) for task in tasks]:
            assert (sandbox.process.wait(), sandbox.process.stderr.read()) == (0, ""), sandbox.task
            self.read[sandbox.rollout] = read = sandbox.read
            if "compacts" in sandbox.task:
                del read[SUMMARY]  # It is never sent back.
            trainer("end", sandbox.rollout, "latest" if "no-ids" in sandbox.task else read[-1], 1.0)

    def run_to_the_end(self, trainer, cursor):
        self.upstream.stalled.clear()
        cursor = trainer("learn", cursor)
        while self.sandboxes:
            self.finish(trainer, *self.sandboxes)
            cursor = trainer("learn", cursor)

    def check(self, *tasks):
        """Each task was trained on once, and on just what its agent read."""
        assert sorted(rollout.partition(".")[0] for rollout, _ in self.trained) == sorted(tasks)
        assert self.trained == [[rollout, self.read[rollout]] for rollout, _ in self.trained]


@pytest.fixture
def lab(tmp_path):
    with (
        running_upstream() as upstream,
        running_cluster(tmp_path / "run1", workers=1, upstreams=[upstream.url]) as cluster,
        Lab(tmp_path, upstream, cluster) as lab,
    ):
        yield lab


def test_a_crash_loses_no_task_and_trains_on_nothing_unread(lab):
    first, book = Trainer(lab), Rollbook.from_dir(lab.cluster.dir)
    ended, new = ["learned", "unread"], ["generating", "idle", "generating-unsnapped", "idle-unsnapped"]
    held, frozen = ["held", "held-timed"], ["frozen", "frozen-timed"]
    others = ["plain", "unsnapped", "cancelled-before", "cancelled-after", "finished-in-pause"]
    tasks = ended + new + held + frozen + others
    lab.start(first, *tasks)
    rollouts = {task: lab.sandboxes[task].rollout for task in tasks}
    lab.finish(first, "learned")
    cursor = first("learn", None)
    lab.finish(first, "unread")
    lab.play(2, *held, *frozen, *others)
    lab.play(TURNS, "finished-in-pause")
    lab.stall("generating", "generating-unsnapped", *held, *frozen)
    for task in frozen:  # Its kernel takes the reply.
        lab.sandboxes[task].process.send_signal(signal.SIGSTOP)
        lab.upstream.stalled.remove(task)
        until(lambda task=task: [row.fate for row in book.calls(rollouts[task])] == ["delivered"] * 3, task)

    def cancel(task):
        book.cancel(rollouts[task], last_call=lab.sandboxes[task].read[-1])
        lab.sandboxes.pop(task).kill()

    def before_snapshots():
        lab.upstream.stalled -= set(held)
        lab.cluster.wait_for_calls("held", len(held))
        cancel("cancelled-before")
        done = lab.sandboxes.pop("finished-in-pause")
        book.finish(done.rollout, last_call=done.read[-1], metadata={"reward": 1.0})

    lab.before_snapshots, lab.after_snapshots = before_snapshots, partial(cancel, "cancelled-after")
    lab.unreachable = unsnapped = {task for task in tasks if "unsnapped" in task}
    first("checkpoint", "step-1", cursor)
    lab.unreachable = set()
    listed = {entry.rollout: entry for entry in book.checkpoint_rollouts("step-1")}
    assert listed[rollouts["generating"]].last_call is None
    assert rollouts["idle"] not in listed

    lab.finish(first, "plain", "unsnapped")  # A restore undoes all this.
    lab.play(3, *held)
    first("learn", cursor)
    first.kill()

    second = Trainer(lab)
    lab.run_to_the_end(second, second("restore", "step-1"))
    lab.check(*tasks)
    begun_again = {task for task in tasks if rollouts[task] not in dict(lab.trained)}
    assert begun_again == {*unsnapped, "cancelled-before", "finished-in-pause"}
    assert listed[rollouts["held"]].held[0] in lab.read[rollouts["held"]]


def test_a_checkpoint_that_was_loaded_back_trains_on_nothing_twice(lab):
    first, book, tasks = Trainer(lab), Rollbook.from_dir(lab.cluster.dir), ["learned", "unread", "live"]
    lab.start(first, *tasks)
    lab.finish(first, "learned")
    cursor = first("learn", None)
    lab.finish(first, "unread")
    lab.play(2, "live")
    first("checkpoint", "step-1", cursor)
    first.kill()
    book.save("step-1", lab.directory / "archive")
    book.delete_checkpoints(["step-1"])
    book.load("step-1", lab.directory / "archive")
    second = Trainer(lab)
    lab.run_to_the_end(second, second("restore", "step-1"))
    lab.check(*tasks)


def test_a_trainer_that_dies_in_its_first_checkpoint_begins_again(lab):
    Rollbook.from_dir(lab.cluster.dir).open("start")
    (first := Trainer(lab))("begin")
    lab.start(first, "task")
    lab.play(2, "task")
    first("checkpoint", "step-1", None)
    first.kill()
    second = Trainer(lab)
    lab.run_to_the_end(second, second("begin"))
    lab.check("task")


def test_an_old_trainer_and_an_agent_that_keeps_its_url_are_stopped(lab):
    old, tasks = Trainer(lab), ["restored", "survivor"]
    lab.start(old, *tasks)
    lab.play(2, *tasks)
    old("checkpoint", "step-1", None)
    restored, survivor = lab.sandboxes.values()

    lab.unreachable = {"survivor"}
    new = Trainer(lab)
    cursor = new("restore", "step-1")
    for reward in 1.0, None:
        with pytest.raises(TimelineEnded):
            old("end", restored.rollout, restored.read[-1], reward)
    with pytest.raises(TimelineEnded):
        old("learn", None)
    lab.allow(TURNS, "survivor")
    assert (survivor.process.wait(), survivor.process.stderr.read()) == (1, "rollout_ended\n")

    lab.run_to_the_end(new, cursor)
    lab.check(*tasks)
    assert dict(lab.trained)[restored.rollout][:2] == restored.read


def test_sandboxes_that_die_are_rewound_while_another_goes_on(lab):
    trainer, tasks = Trainer(lab), ["dies", "compacts", "goes-on", "unsnapped"]
    lab.start(trainer, *tasks)
    lab.play(2, *tasks)
    lab.unreachable = {"unsnapped"}
    trainer("checkpoint", "step-1", None)
    lab.unreachable = set()
    lab.start(trainer, "late")
    rollouts = {task: sandbox.rollout for task, sandbox in lab.sandboxes.items()}
    for task in "dies", "dies", "compacts", "late", "unsnapped":
        lab.play(3, task)
        lab.sandboxes.pop(task).kill()
        trainer("rewind", rollouts[task], "step-1")
    lab.run_to_the_end(trainer, None)
    lab.check(*rollouts)
    assert [task for task in rollouts if rollouts[task] not in dict(lab.trained)] == ["unsnapped"]


def test_an_agent_that_gives_no_ids_keeps_its_earlier_thread_through_a_rewind_and_a_restore(lab):
    trainer, task = Trainer(lab), "compacts-and-gives-no-ids"
    lab.start(trainer, task)
    lab.play(3, task)
    trainer("checkpoint", "step-1", None)
    (dead := lab.sandboxes.pop(task)).kill()
    trainer("rewind", dead.rollout, "step-1")
    lab.run_to_the_end(trainer, trainer("restore", "step-1"))
    lab.check(task)


def test_an_agent_that_exits_with_a_call_under_way_is_finished_all_the_same(lab):
    lab.start(trainer := Trainer(lab), "task")
    lab.play(2, "task")
    lab.stall("task")
    (gone := lab.sandboxes.pop("task")).kill()
    trainer("end", gone.rollout, "latest", 1.0)
    trainer("learn", None)
    assert lab.trained == [[gone.rollout, gone.read]]
