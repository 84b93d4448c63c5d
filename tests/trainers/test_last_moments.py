"""Nothing that a preemption's signal has caused is saved or trained on, in whichever order it arrives."""

import asyncio
import os
import signal
import subprocess
import sys
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress

import pytest

from rollbook import InSandbox, Outcome, RollbookError, Runner
from rollbook.client import AsyncRollbook, Unavailable
from rollbook.trainers.notices import Notices
from rollbook.trainers.sandboxes import Processes
from tests.host.support import group_members
from tests.support.cluster import running_cluster
from tests.support.waiting import PATIENCE_S, until
from tests.trainers.agents import Chatter, ask, get_stuck, saved, start

KINDS = "sandbox", "judge", "tool", "tool that raises", "tool in mid-task"
ORDERS = "the program first", "the job first"
TABLE = [
    *((kind, order, "runner's") for kind in KINDS for order in ORDERS),
    *(
        (kind, "the program first", handler)
        for kind in ("sandbox", "tool")
        for handler in ("replaced", "thread")
    ),
    ("tool in mid-task", "the program first", "thread"),
]


@contextmanager
def job(cluster, directory, kind, handler):
    command = [sys.executable, "-m", "tests.trainers.programs.preempted_job", cluster.dir, directory]
    with subprocess.Popen([*command, kind, handler], start_new_session=True) as process:
        try:
            yield process
        finally:
            (directory / "gate").touch()
            with suppress(ProcessLookupError):
                os.killpg(process.pid, signal.SIGKILL)


@pytest.mark.parametrize(("kind", "order", "handler"), TABLE)
def test_a_task_that_the_signal_has_struck_is_rewound(small_cluster, tmp_path, kind, order, handler):
    with job(small_cluster, tmp_path, kind, handler) as first:
        until((tmp_path / "pid").exists, "the program")
        rollout = saved(tmp_path / "checkpoints" / "0")["tasks"]["a"]["rollout"]
        program = int((tmp_path / "pid").read_text())
        signals = [(os.kill, program), (os.killpg, first.pid)]
        for send, pid in signals if order == "the program first" else reversed(signals):
            with suppress(ProcessLookupError):
                send(pid, signal.SIGTERM)
        if handler == "runner's":
            assert first.wait(PATIENCE_S) == -signal.SIGTERM
            assert "outcome" not in saved(tmp_path / "checkpoints" / "0")["tasks"]["a"]
        else:  # The trainer goes on.
            (tmp_path / "gate").touch()
            first.wait(PATIENCE_S)
    if handler == "runner's":
        with job(small_cluster, tmp_path, kind, handler) as second:
            second.wait(PATIENCE_S)
    assert (tmp_path / "results").read_text().split() == [rollout, "1.0"]


HEARS = """
import asyncio, os, signal
from rollbook.trainers.notices import Notices
asyncio.run((notices := Notices(None)).passed())
signal.signal(signal.SIGTERM, signal.SIG_IGN)
os.killpg(0, signal.SIGTERM)
os.waitid(os.P_ALL, 0, os.WEXITED | os.WNOWAIT)
print(asyncio.run(notices.passed()), notices.reached_tools)
"""


@pytest.mark.parametrize(("beside", "reached"), [("(sleep 600 >/dev/null &)", 1), (":", 0)])
def test_a_signal_to_the_group_reaches_tools_if_the_jobs_script_has_started_a_program(beside, reached):
    command = ["sh", "-c", f'{beside}; "$0" -c "$1"; :', sys.executable, HEARS]
    said = subprocess.run(command, start_new_session=True, stdout=subprocess.PIPE, text=True, check=False)
    assert said.stdout.split() == ["1", str(reached)]


class Struck:
    """An agent whose tool fails at `strike`, once. It then ends with no reward, or only notes the failure."""

    def __init__(self, *, ends):
        self.ends, self.called, self.strike, self.struck = ends, *(threading.Event() for _ in range(3))
        self.gate = threading.Event()

    async def __call__(self, episode):
        state = episode.restored or {"call": (await ask(episode, [{"role": "user", "content": "Hi"}]))[0]}
        episode.snapshot = lambda _: state
        self.called.set()
        if not self.struck.is_set():
            await asyncio.to_thread(self.strike.wait, PATIENCE_S)
            state["failed"] = True
            self.struck.set()
        while not (self.ends or self.gate.is_set()):
            await asyncio.sleep(0.01)
        return Outcome(float("failed" not in state), state["call"])


@pytest.fixture
def in_the_gap(monkeypatch):
    """Holds each gap open until its `may_end` is set, so that no test depends on the machine's speed."""

    async def settle(self, real=Notices.settle):
        settle.began.set()
        await asyncio.to_thread(settle.may_end.wait, PATIENCE_S)
        await real(self)

    settle.began, settle.may_end = threading.Event(), threading.Event()
    monkeypatch.setattr(Notices, "settle", settle)
    yield settle
    settle.may_end.set()


def signal_the_children(runner):
    """As a scheduler would, in a process that has other children, such as the cluster."""
    os.kill(pid := runner._job.notices._witness._process.pid, signal.SIGTERM)
    with suppress(ChildProcessError):
        os.waitid(os.P_PID, pid, os.WEXITED | os.WNOWAIT)


def saved_once(runner, agent, folder, gap):
    started = start(runner, "a")
    assert agent.called.wait(PATIENCE_S)
    gap.may_end.set()
    runner.save(folder, 0)
    gap.may_end.clear(), gap.began.clear()
    agent.strike.set()
    assert agent.struck.wait(PATIENCE_S)
    return started, saved(folder)["tasks"]["a"]


@pytest.mark.parametrize("ends", [True, False], ids=["an outcome", "a snapshot"])
def test_a_save_just_before_the_notice_keeps_nothing_of_its_last_moments(either, tmp_path, in_the_gap, ends):
    runner = either(agent := Struck(ends=ends), tries=1)
    started, before = saved_once(runner, agent, tmp_path / "0", in_the_gap)
    (saving := threading.Thread(target=runner.save, args=[tmp_path / "0", 0])).start()
    until(lambda: runner._tasks["a"].cut_from[0] != saved(tmp_path / "0")["checkpoint"], "the cut")
    signal_the_children(runner)
    in_the_gap.may_end.set()
    saving.join()
    after = saved(tmp_path / "0")["tasks"]["a"]
    assert after["rollout"] == before["rollout"] and after["snapshot"] == before["snapshot"]
    agent.gate.set()
    assert (started.result(PATIENCE_S).rollout, started.result().reward) == (before["rollout"], 1)


def test_a_save_has_every_task_though_one_ends_in_each_of_its_gaps(either, tmp_path, monkeypatch):
    async def settle(self, real=Notices.settle):
        agent.stuck.discard(next(ending))
        await real(self)

    runner, ending = either(agent := Chatter(stuck="abcde")), iter("abcde" * 9)
    get_stuck(runner, agent, *"abcde")
    runner.save(tmp_path / "0", 0)
    monkeypatch.setattr(runner._saver, "hurry", lambda: None)
    monkeypatch.setattr(Notices, "settle", settle)
    runner._job.notices.note()
    cut = runner._submit(under_lock(runner._saver, runner._saver._cut(0))).result(PATIENCE_S)
    assert all(map(cut.has, "abcde"))


def test_a_saves_one_gap_begins_after_its_last_snapshot_and_before_its_commit(either, tmp_path, monkeypatch):
    class Noting(Chatter):
        async def snapshot(self, name, state):
            await asyncio.sleep(0.2 if name == "c" else 0)
            events.append("snapshot")
            return state

    async def settle(self, real=Notices.settle):
        events.append("gap")
        await real(self)

    async def commit(self, *arguments, real=AsyncRollbook.commit, **options):
        found = await real(self, *arguments, **options)
        events.append("commit")
        return found

    runner, events = either(agent := Noting(stuck="abc")), []
    get_stuck(runner, agent, *"abc")
    monkeypatch.setattr(Notices, "settle", settle)
    monkeypatch.setattr(AsyncRollbook, "commit", commit)
    runner.save(tmp_path / "0", 0)
    assert events[:5] == ["snapshot"] * 3 + ["gap", "commit"] and events.count("gap") == 1


async def under_lock(saver, work):
    async with saver.lock:
        return await work


def test_no_fork_begins_from_the_last_moments(launch, tmp_path, in_the_gap):
    runner = launch(agent := Struck(ends=False), tries=1)
    saved_once(runner, agent, tmp_path / "0", in_the_gap)

    def preempt():
        in_the_gap.began.wait(PATIENCE_S)
        signal_the_children(runner)
        in_the_gap.may_end.set()

    threading.Thread(target=preempt).start()
    with pytest.raises(RollbookError, match="cannot be forked"):
        runner.fork("a", ["b"])


def test_forks_that_are_asked_for_together_share_a_gap(launch, monkeypatch):
    async def settle(self, real=Notices.settle):
        gaps.append(self)
        await real(self)

    runner, gaps = launch(agent := Chatter(stuck="abc")), []
    start(runner, "ended").result(PATIENCE_S)
    get_stuck(runner, agent, *"abc")
    monkeypatch.setattr(Notices, "settle", settle)
    runner._submit(runner._saver.lock.acquire()).result()
    with ThreadPoolExecutor(5) as pool:
        failed, *forks = [pool.submit(runner.fork, key, [str(n)]) for n, key in enumerate(["ended", *"aabc"])]
        try:
            until(lambda: len(runner._forks) == 5, "the forks")
        finally:
            runner._loop.call_soon_threadsafe(runner._saver.lock.release)
    assert "cannot be forked" in str(failed.exception())
    assert [len(each.result()) for each in forks] == [1] * 4 and len(gaps) == 1


def test_a_notice_that_only_the_cluster_hears_counts(tmp_path, in_the_gap, monkeypatch):
    monkeypatch.setattr("rollbook.trainers.claim.POLL_S", 600)  # The outcome's own look must find it.
    with (
        running_cluster(tmp_path / "run", hosts=1, workers=1) as cluster,
        Runner(cluster.dir, agent := Struck(ends=True), tmp_path, tries=1) as runner,
    ):
        monkeypatch.setattr(runner._saver, "hurry", lambda: None)
        saved_once(runner, agent, tmp_path / "0", in_the_gap)
        assert in_the_gap.began.wait(PATIENCE_S)
        os.kill(cluster.hosts[0].pid, signal.SIGTERM)
        until(lambda: runner._submit(runner._book.claimed()).result().notice_s, "the notice")
        runner._claim.take("an earlier job").result()  # It answers the cluster, which then waits for it.
        in_the_gap.may_end.set()
        until(lambda: runner._job.lives or runner._tasks["a"].progress.outcome, "a rewind")
        assert runner._job.lives


def test_a_failure_with_no_notice_is_the_agents_own(launch):
    (agent := Struck(ends=True)).strike.set()
    assert start(launch(agent, tries=1), "a").result(PATIENCE_S).reward == 0


@pytest.mark.parametrize("hangs", [True, False])
def test_results_come_while_the_control_store_is_down(launch, monkeypatch, hangs):
    async def claimed(_):
        await asyncio.sleep(2 * PATIENCE_S * hangs)
        raise Unavailable("The control store does not answer.")

    (agent := Struck(ends=True)).strike.set()
    (runner := launch(agent, tries=1)).take_over()
    monkeypatch.setattr("rollbook.trainers.notices.SILENT_S", 0.5, raising=False)
    monkeypatch.setattr(AsyncRollbook, "claimed", claimed)
    assert [start(runner, key).result(PATIENCE_S).reward for key in "ab"] == [0, 1]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="It looks like the agent's own failure.")
@pytest.mark.parametrize("reach", ["this machine, after the gap", "only the tool's machine"])
def test_a_tool_that_a_signal_ends_with_no_notice_within_the_gap_is_rewound(launch, reach):
    runner = launch(agent := Struck(ends=True), tries=1)
    agent.strike.set()
    result = start(runner, "a").result(PATIENCE_S)
    if reach == "this machine, after the gap":
        runner._on_sigterm().result(PATIENCE_S)
    assert result.reward == 1


@pytest.mark.parametrize("signal_first", [True, False])
@pytest.mark.parametrize(("left_s", "before", "overdue"), [(9, 2, 4), (600, 190, 210), (0, 0, 1)])
def test_snapshots_get_a_third_of_the_clusters_notice(
    launch, monkeypatch, signal_first, left_s, before, overdue
):
    clock, runner = [0], launch(Struck(ends=True))
    monkeypatch.setattr("rollbook.trainers.notices.monotonic", lambda: clock[0])
    words = [runner._on_sigterm, lambda: runner._save_last(left_s)]
    for hear in words if signal_first else reversed(words):
        hear()
    for clock[0] in before, overdue:
        assert runner._saver._cutter.is_overdue() == (clock[0] == overdue)


SLOW_TO_STOP = """
import os, signal, time
signal.signal(signal.SIGTERM, lambda *_: open("stopping", "w").close())
open("ready", "w").close()
while True:
    time.sleep(0.05)
"""


def test_a_sandbox_that_is_slow_to_stop_is_saved_with_its_snapshot_from_before(launch, tmp_path, monkeypatch):
    def has(name):
        with suppress(FileNotFoundError):
            return next((box for box in boxes.sandboxes() if boxes.read(box, name) == b""), None)

    async def agent(episode):
        await ask(episode, [{"role": "user", "content": "Hi"}])
        return await InSandbox(boxes, ["python3", "-S", "-c", SLOW_TO_STOP])(episode)

    boxes = Processes(tmp_path / "boxes")
    monkeypatch.setattr(boxes, "keeps_memory", True)  # So that a snapshot waits for no call.
    start(runner := launch(agent), "a")
    box = until(lambda: has("ready"), "its command")
    runner.save(tmp_path / "0", 0)
    before = saved(tmp_path / "0")["tasks"]["a"]["snapshot"]
    group = group_members(os.getpgid(drivers := boxes.pid(box)))
    for pid in group.keys() - {drivers}:
        os.kill(pid, signal.SIGTERM)
    until(lambda: has("stopping"), "its handler")
    runner._on_sigterm().result(PATIENCE_S)
    assert saved(tmp_path / "0")["tasks"]["a"]["snapshot"] == before


def test_a_command_that_began_in_the_notice_is_not_judged_once_the_signal_reaches_it(launch, tmp_path):
    def ready():
        with suppress(FileNotFoundError):
            return next((box for box in boxes.sandboxes() if boxes.read(box, "ready") == b""), None)

    boxes, gate = Processes(tmp_path / "boxes"), tmp_path / "gate"
    script = 'trap "exit 3" TERM; test -e "$0" && exit; touch ready; sleep 600 & wait'
    agent = InSandbox(boxes, ["sh", "-c", script, str(gate)], lambda read: read.exit_code, exit_codes=None)
    (runner := launch(agent, tries=1))._job.notices.note_clusters(600)
    started = start(runner, "a")
    drivers = boxes.pid(until(ready, "its command"))
    gate.touch()
    for pid in sorted(group_members(os.getpgid(drivers)).keys() - {drivers}):
        with suppress(ProcessLookupError):
            os.kill(pid, signal.SIGTERM)
    assert started.result(PATIENCE_S).reward == 0
