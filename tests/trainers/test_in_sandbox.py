"""The runner keeps the books of sandboxes. What is trained on must be what each sandbox's own files say."""

import asyncio
import errno
import json
import os
import shutil
import signal
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from copy import copy
from functools import partial
from pathlib import Path
from types import SimpleNamespace

import pytest
from aiohttp import ClientResponseError, request

from rollbook import InSandbox, Outcome, RollbookError, Runner
from rollbook.client import AsyncRollbook
from rollbook.trainers import AgentFailed, SandboxLost
from rollbook.trainers.folders import Directory
from rollbook.trainers.rewinding import Rewinder
from rollbook.trainers.sandboxes import Caller, Processes, SandboxError, under_exec
from tests.support.waiting import PATIENCE_S, until
from tests.trainers.agents import Chatter, ask, calls_of, get_stuck, run, saved

AGENT = (Path(__file__).parent / "programs" / "boxed_agent.py").read_text()


class Lab:
    """A platform, and tasks that go on until `let_end`."""

    def __init__(self, directory):
        self.boxes, self.gate, self.judged = Processes(directory / "boxes"), directory / "gate", {}
        self.agent = InSandbox(self.boxes, ["python3", "-S", "agent.py"], self.judge, {"agent.py": AGENT})

    def judge(self, read):
        self.judged[read.name.partition("--")[0]] = json.loads(read("state.json"))["calls"]
        return len(read.task["prompt"])

    def start(self, runner, name):
        return runner.start(
            name, {"prompt": name, "gate": str(self.gate)}, {"temperature": 0.7}, on_policy=True
        )

    def state(self, box):
        with suppress(FileNotFoundError, SandboxLost, json.JSONDecodeError):  # A restore may be copying it.
            return json.loads(self.boxes.read(box, "state.json"))
        return {"calls": [], "messages": [{"content": None}]}

    def box(self, name, replies=1, but=None):
        """The task's sandbox, once it has read so many replies."""

        def found():
            states = {box: self.state(box) for box in self.boxes.sandboxes() if box != but}
            ours = [box for box, state in states.items() if state["messages"][0]["content"] == name]
            return next((box for box in ours if len(states[box]["calls"]) >= replies), None)

        return until(found, f"{name} to read {replies} replies")

    def calls(self, box):
        return self.state(box)["calls"]

    def kill(self, box):
        os.kill(self.boxes.pid(box), signal.SIGKILL)

    def let_end(self, *started):
        self.gate.touch()
        results = [each.result(PATIENCE_S) for each in started]
        for result in results:
            assert calls_of(result) == self.judged[result.rollout]
        return results


@pytest.fixture
def lab(tmp_path_factory):
    lab = Lab(tmp_path_factory.mktemp("lab"))
    yield lab
    for box in lab.boxes.sandboxes():
        lab.boxes.stop(box)


def rollout_of(box):
    return box.partition("--")[0]


def snapshots_in(*folders):
    return {each["snapshot"] for folder in folders for each in saved(folder)["tasks"].values()}


def test_a_resume_goes_on_in_new_sandboxes_and_stops_the_survivors(launch, lab, book, tmp_path):
    runner = launch(lab.agent)
    for name in "ab":
        lab.start(runner, name)
    before = [(rollout_of(box), lab.calls(box)) for box in map(lab.box, "ab")]
    runner.save(tmp_path / "1", 1)
    assert book().get_checkpoint(saved(tmp_path / "1")["checkpoint"]).rolling
    runner.close()
    assert not lab.boxes.sandboxes()
    survivor, foreign = f"{before[0][0]}--survivor", "someone-elses"
    for name in survivor, foreign:
        lab.boxes.start(name, ["sleep", "600"], Caller("http://127.0.0.1:1", "key"))

    runner = launch(lab.agent)
    assert runner.restore(tmp_path / "1", 1) == {"a", "b"}
    assert lab.boxes.sandboxes().keys() == {foreign}
    for result, (rollout, calls) in zip(
        lab.let_end(*(lab.start(runner, n) for n in "ab")), before, strict=True
    ):
        assert (result.rollout, result.reward, calls_of(result)[: len(calls)]) == (rollout, 1, calls)


@pytest.mark.parametrize("how", ["its directory was emptied", "it was of release 0.4.0"])
def test_the_sandboxes_of_a_killed_job_with_another_id_are_stopped(launch, lab, book, tmp_path, how):
    place = Directory(tmp_path).place
    killed = place if "release" in how else "job-0123abcd"
    for name in f"{killed}.rollout--survivor", "job-99999999.someone-elses":
        lab.boxes.start(name, ["sleep", "600"], Caller("http://127.0.0.1:1", "key"))
    (tmp_path / "1").mkdir()
    if killed == place:
        (tmp_path / "1/rollbook.json").write_text(
            json.dumps({"format": 4, "checkpoint": f"{place}.a", "tasks": {}})
        )
    else:
        book().claim(killed, "holder", follows=place)
    launch(lab.agent).restore(tmp_path / "1", 1)
    assert lab.boxes.sandboxes().keys() == {"job-99999999.someone-elses"}


@pytest.mark.parametrize("resumed", [False, True])
def test_a_dead_sandbox_is_rewound_again_and_again_without_spending_a_try(launch, lab, tmp_path, resumed):
    started = lab.start(runner := launch(lab.agent, tries=1), "a")
    early = lab.calls(box := lab.box("a"))
    runner.save(tmp_path / "1", 1)
    if resumed:
        runner.close()
        (runner := launch(lab.agent, tries=1)).restore(tmp_path / "1", 1)
        started, box = lab.start(runner, "a"), lab.box("a", but=box)
    lost = []
    for _ in range(2):
        lost += lab.calls(box := lab.box("a", len(lab.calls(box)) + 3))[-1:]
        lab.kill(box)
        box = lab.box("a", but=box)
    (result,) = lab.let_end(started)
    assert (result.rollout, calls_of(result)[: len(early)]) == (rollout_of(box), early)
    assert not set(lost) & set(calls_of(result))


def test_sandboxes_get_snapshots_between_the_trainers_checkpoints(launch, lab, tmp_path):
    (runner := launch(lab.agent, save_every_s=0.2)).save(tmp_path / "1", 1)
    runner.set_weights(2)
    started, box = lab.start(runner, "a"), lab.box("a")
    first = until(lab.boxes.snapshots, "a snapshot")[0]
    until(lambda: first not in lab.boxes.snapshots(), "the next to take its place")
    lab.kill(box)
    assert lab.let_end(started)[0].rollout == rollout_of(box)
    assert not saved(tmp_path / "1")["tasks"]


def test_a_sandbox_that_dies_before_any_save_starts_again_without_spending_a_try(launch, lab):
    started = lab.start(launch(lab.agent, tries=1), "a")
    lab.kill(box := lab.box("a"))
    assert lab.let_end(started)[0].rollout != rollout_of(box)


def test_a_task_that_loses_every_sandbox_comes_to_an_end(launch, monkeypatch):
    async def agent(episode):
        tries.append(episode)
        raise SandboxLost("It ran out of memory.")

    tries = []
    monkeypatch.setattr("rollbook.trainers.tasks.FREE_LOSSES", 2)
    with pytest.raises(AgentFailed, match="out of memory"):
        run(launch(agent, tries=2), "a")
    assert len(tries) == 6


def test_a_sandbox_that_dies_in_a_save_goes_on_from_the_save_before(launch, lab, tmp_path, monkeypatch):
    runner = launch(lab.agent, tries=1)
    started = [lab.start(runner, name) for name in "abc"]
    early = lab.calls(dying := lab.box("a"))
    lab.box("b"), lab.box("c")
    runner.save(tmp_path / "1", 1)

    def snapshot(box, name, real=lab.boxes.snapshot):
        if box == dying:
            lab.kill(box)
            until(lambda: lab.boxes.state(box) == "lost", "its death")
        real(box, name)

    monkeypatch.setattr(lab.boxes, "snapshot", snapshot)
    lab.box("b", len(lab.calls(lab.box("b"))) + 1), lab.box("c", len(lab.calls(lab.box("c"))) + 1)
    runner.save(tmp_path / "1", 1)
    until(
        lambda: lab.box("a", but=dying) and len(saved(tmp_path / "1")["tasks"]) == 3, "a save with all three"
    )
    result, *_ = lab.let_end(*started)
    assert (result.rollout, calls_of(result)[: len(early)]) == (rollout_of(dying), early)


def test_a_sandbox_that_waits_for_its_rewind_is_saved_with_its_last_snapshot(
    launch, lab, tmp_path, monkeypatch
):
    async def rewind_late(self, task, real=Rewinder.rewind):
        lost.set()
        await asyncio.to_thread(may_rewind.wait, PATIENCE_S)
        return await real(self, task)

    lost, may_rewind = threading.Event(), threading.Event()
    monkeypatch.setattr(Rewinder, "rewind", rewind_late)
    runner = launch(lab.agent, tries=1)
    started = [lab.start(runner, name) for name in "abc"]
    dying, *_ = map(lab.box, "abc")
    runner.save(tmp_path / "1", 1)
    lab.kill(dying)
    assert lost.wait(PATIENCE_S)
    lab.box("b", len(lab.calls(lab.box("b"))) + 1), lab.box("c", len(lab.calls(lab.box("c"))) + 1)
    before = saved(tmp_path / "1")
    runner.save(tmp_path / "2", 2)
    tasks = saved(tmp_path / "2")["tasks"]
    assert len(tasks) == 3 and tasks["a"]["snapshot"] == before["tasks"]["a"]["snapshot"]
    may_rewind.set()
    lab.let_end(*started)


@pytest.mark.parametrize("failing", ["snapshot", "wait_until_restorable"])
def test_a_snapshot_that_fails_costs_only_its_own_rollout(
    launch, lab, tmp_path, monkeypatch, caplog, failing
):
    runner = launch(lab.agent)
    started = [lab.start(runner, name) for name in "ab"]
    unlucky, _ = map(lab.box, "ab")
    spoiled = set()

    def snapshot(box, name, real=lab.boxes.snapshot):
        if box == unlucky and failing == "snapshot":
            raise SandboxError("No space left on device.")
        spoiled.update([name] * (box == unlucky))
        real(box, name)

    def wait_until_restorable(name):
        if name in spoiled:
            raise SandboxError("The upload failed.")

    monkeypatch.setattr(lab.boxes, "snapshot", snapshot)
    monkeypatch.setattr(lab.boxes, "wait_until_restorable", wait_until_restorable)
    monkeypatch.setattr(runner._saver, "hurry", lambda: None)
    runner.save(tmp_path / "1", 1)
    assert saved(tmp_path / "1")["tasks"].keys() == {"b"} and "no snapshot of them: a" in caplog.text
    assert set(lab.boxes.snapshots()) == snapshots_in(tmp_path / "1")
    assert lab.let_end(*started)[0].rollout == rollout_of(unlucky)


def test_a_start_on_a_full_disk_is_tried_again_and_spends_no_try(launch, lab, monkeypatch):
    def start(*arguments, real=lab.boxes.start, **options):
        if refusals:
            raise refusals.pop()
        real(*arguments, **options)

    refusals = [SandboxError("No space left on device.")] * 2
    monkeypatch.setattr(lab.boxes, "start", start)
    lab.let_end(lab.start(launch(lab.agent, tries=1), "a"))


def test_saves_that_cannot_be_written_pile_up_no_snapshots(launch, lab, tmp_path, monkeypatch):
    def write(*_):
        raise OSError(errno.ENOSPC, "No space left on device")

    lab.start(runner := launch(lab.agent), "a")
    lab.box("a")
    monkeypatch.setattr("rollbook.trainers.saved.write", write)
    for _ in range(4):
        with pytest.raises(OSError, match="No space"):
            runner.save(tmp_path / "1", 1)
    assert len(lab.boxes.snapshots()) == 2


def test_a_task_whose_snapshot_is_gone_starts_again_without_spending_a_try(launch, lab, tmp_path):
    lab.start(runner := launch(lab.agent), "a")
    box = lab.box("a")
    runner.save(tmp_path / "1", 1)
    runner.close()
    lab.boxes.delete(*snapshots_in(tmp_path / "1"))
    (runner := launch(lab.agent, tries=1)).restore(tmp_path / "1", 1)
    assert lab.let_end(lab.start(runner, "a"))[0].rollout != rollout_of(box)


def test_only_the_snapshots_that_a_folder_names_are_kept(launch, lab, tmp_path):
    lab.start(runner := launch(lab.agent), "a")
    lab.boxes.snapshot(lab.box("a"), "someone-elses")
    for step in 1, 2, 2, 3:
        if step == 3:
            shutil.rmtree(tmp_path / "1")
        runner.save(tmp_path / str(step), step)
    assert set(lab.boxes.snapshots()) == {"someone-elses", *snapshots_in(tmp_path / "2", tmp_path / "3")}


def test_a_job_that_was_replaced_stops_none_of_its_successors_sandboxes(launch, lab, tmp_path):
    (old := launch(lab.agent)).save(tmp_path / "1", 1)
    (new := launch(lab.agent, tries=1)).restore(tmp_path / "1", 1)
    started, box = lab.start(new, "a"), lab.box("a")
    old._submit(old._saver._tidy([])).result(PATIENCE_S)  # As if it had been suspended just before this.
    assert lab.let_end(started)[0].rollout == rollout_of(box)


def test_a_killed_jobs_rewound_rollout_is_swept(launch, lab, book, tmp_path):
    lab.start(runner := launch(lab.agent), "a")
    box = lab.box("a")
    runner.save(tmp_path / "1", 1)
    lab.kill(box)
    lab.box("a", but=box)
    runner.close()
    launch(lab.agent).sweep()
    assert not list(book().rollouts(prefix=rollout_of(box), state="live"))


def test_a_command_that_fails_is_named_with_its_output_unless_every_code_is_judged(launch, lab):
    command = lambda task: ["python3", "-c", "import sys; sys.exit(sys.argv[1])", task["prompt"]]  # noqa: E731
    with pytest.raises(AgentFailed, match=r"exited with 1: \$\(no shell\)"):
        run(launch(InSandbox(lab.boxes, command), tries=1), "$(no shell)")
    judged = InSandbox(lab.boxes, command, lambda exited: -exited.exit_code, exit_codes=None)
    assert run(launch(judged), "a").reward == -1
    with pytest.raises(ValueError, match="list of words"):
        InSandbox(lab.boxes, "python3 agent.py")


def test_an_agent_may_call_one(launch, lab, tmp_path):
    async def agent(episode):
        return await lab.agent(episode)

    started = lab.start(runner := launch(agent, tries=1), "a")
    box = lab.box("a")
    runner.save(tmp_path / "1", 1)
    lab.kill(box)
    assert lab.let_end(started)[0].rollout == rollout_of(box)


@pytest.mark.parametrize("then", ["nothing", "the source was rewound", "all die", "a resume"])
def test_forks_go_on_from_their_sources_last_reply_and_train_only_on_their_own(launch, lab, tmp_path, then):
    source = lab.start(runner := launch(lab.agent, tries=1), "a")
    box = lab.box("a")
    runner.save(tmp_path / "1", 1)
    if then == "the source was rewound":
        lab.kill(box)
        box = lab.box("a", but=box)
    shared = lab.calls(lab.box("a", len(lab.calls(box)) + 2))
    forks = runner.fork("a", ["a.1", "a.2"])
    if then == "all die":
        until(
            lambda: (
                sum(bool(lab.calls(each)) and bool(lab.boxes.pid(each)) for each in lab.boxes.sandboxes())
                == 3
            ),
            "the forks",
        )
        for each in lab.boxes.sandboxes():
            lab.kill(each)
    elif then == "a resume":
        runner.save(tmp_path / "1", 1)
        runner.close()
        runner = launch(lab.agent, tries=1)
        assert runner.restore(tmp_path / "1", 1) == {"a", "a.1", "a.2"}
        source, forks = lab.start(runner, "a"), runner.fork("a", ["a.1", "a.2"])

    (parent,) = lab.let_end(source)
    results = [each.result(PATIENCE_S) for each in forks]
    for result in results:
        read, own = lab.judged[result.rollout], calls_of(result)
        inherited = read[: -len(own)]
        assert own == read[-len(own) :] and inherited[: len(shared)] == shared
        assert not set(own) & set(calls_of(parent))
        if then != "all die":
            assert (result.samples[0].forked_from.rollout, result.samples[0].forked_from.call) == (
                parent.rollout,
                inherited[-1],
            )
    assert len({tuple(calls_of(each)) for each in results}) == 2


def test_a_fork_of_an_agent_with_no_sandbox_may_name_the_replies_that_it_inherited(launch):
    class Naming(Chatter):
        async def __call__(self, episode):
            state = episode.restored or {
                "calls": [(await ask(episode, [{"role": "user", "content": "Hi"}]))[0]]
            }
            self.calls["a"], episode.snapshot = state["calls"], lambda _: state
            if not episode.restored:
                await asyncio.Event().wait()
            state["calls"].append((await ask(episode, [{"role": "user", "content": "More"}]))[0])
            return Outcome(1, state["calls"][-1], state["calls"])

    get_stuck(runner := launch(agent := Naming(), tries=1), agent, "a")
    (fork,) = runner.fork("a", ["b"])
    assert calls_of(fork.result(PATIENCE_S)) == agent.calls["a"][1:]


@pytest.mark.parametrize("then", ["forked", "saved"])
def test_a_task_with_no_settings_has_a_snapshot_before_its_first_call(launch, tmp_path, then):
    built = threading.Event()

    async def agent(episode):
        episode.snapshot = lambda _: "built"
        if not episode.restored:
            built.set()
            await asyncio.Event().wait()
        return Outcome(1, (await ask(episode, [{"role": "user", "content": "Hi"}]))[0])

    (runner := launch(agent, snapshots_at_once=2)).start("a", {})
    assert built.wait(PATIENCE_S)
    if then == "forked":
        (started,) = runner.fork("a", ["b"])
    else:
        runner.save(tmp_path / "1", 1)
        runner.close()
        runner = launch(agent)
        assert runner.restore(tmp_path / "1", 1) == {"a"}
        started = runner.start("a", {})
    assert len(calls_of(started.result(PATIENCE_S))) == 1


def test_a_late_fork_is_not_failed_for_side_calls_that_its_source_may_make_too(launch):
    class EndsWithSideCalls(Chatter):
        async def __call__(self, episode):
            outcome = await super().__call__(episode)
            for text in "Give a title.", "Sum up.":
                await ask(episode, [{"role": "user", "content": text}])
            return outcome

    async def agent(episode):
        if episode.restored:
            return await EndsWithSideCalls()(episode)
        state = {"messages": [{"role": "user", "content": "a"}], "calls": []}
        for _ in range(2):
            call, message = await ask(episode, state["messages"])
            state["messages"] += [message, {"role": "user", "content": "Go on."}]
            state["calls"].append(call)
        episode.snapshot = lambda _: state
        return await asyncio.Event().wait()

    (runner := launch(agent, tries=1)).start("a", {"prompt": "a"})
    (fork,) = runner.fork("a", ["b"])
    assert len(calls_of(fork.result(PATIENCE_S))) == 1


@pytest.mark.xfail(strict=True, raises=AgentFailed, reason="A fork stores only the line of one reply")
def test_a_fork_can_name_a_reply_from_before_its_sources_last_side_call(launch):
    async def respond(episode, **fields):
        url, headers = f"{episode.base_url}/responses", {"Authorization": f"Bearer {episode.key}"}
        async with request("POST", url, json={"model": "stub", **fields}, headers=headers) as answer:
            answer.raise_for_status()
            return (await answer.json())["id"]

    async def agent(episode):
        if episode.restored:
            return Outcome(1, await respond(episode, input="Go on.", previous_response_id=episode.restored))
        turn = await respond(episode, input="Work.")
        await respond(episode, input="Give a title.")
        episode.snapshot = lambda _: turn
        return await asyncio.Event().wait()

    (runner := launch(agent, tries=1)).start("a", {})
    (fork,) = runner.fork("a", ["b"])
    assert len(calls_of(fork.result(PATIENCE_S))) == 1


def test_mistakes_in_a_fork_are_named(small_cluster, tmp_path):
    with Runner(small_cluster.dir, Chatter(), tmp_path) as runner:
        with pytest.raises(ValueError, match="has been started"):
            runner.fork("a", ["b"])
        run(runner, "a")
        with pytest.raises(RollbookError, match="has ended"):
            runner.fork("a", ["b"])


def test_a_command_that_exits_in_a_preemption_is_rewound_and_not_judged(launch, lab, tmp_path):
    before = signal.signal(signal.SIGTERM, lambda *_: None)  # The trainer goes on, as one that saves does.
    try:
        with launch(lab.agent, tries=1) as runner:
            runner.restore(tmp_path / "0", 0)
            started = lab.start(runner, "a")
            box = lab.box("a")
            signal.raise_signal(signal.SIGTERM)
            until((tmp_path / "0" / "rollbook.json").exists, "the last save")
            snapshots = []
            restore = lab.boxes.restore
            lab.boxes.restore = lambda name, *rest: (snapshots.append(rest[0]), restore(name, *rest))
            [result] = lab.let_end(started)
            assert result.rollout == rollout_of(box) and len(snapshots) == 1
    finally:
        signal.signal(signal.SIGTERM, before)


ASKS = """
import contextlib, json, os, sys, urllib.error, urllib.request
headers = {"Authorization": "Bearer " + os.environ["OPENAI_API_KEY"], "Content-Type": "application/json"}
for n in json.load(open("task.json")):
    body = json.dumps({"model": "stub", "messages": [{"role": "user", "content": "q"}], "n": n}).encode()
    request = urllib.request.Request(os.environ["OPENAI_BASE_URL"] + "/chat/completions", body, headers)
    with contextlib.suppress(urllib.error.HTTPError):
        urllib.request.urlopen(request).read()
"""


@pytest.mark.parametrize(("choices", "trained"), [([1], 1), ([2, 1], 1), ([1, 2], 0)])
def test_a_reply_is_not_the_last_call_if_the_next_request_was_rejected(launch, lab, choices, trained):
    runner = launch(InSandbox(lab.boxes, ["python3", "-S", "-c", ASKS]), tries=1)
    assert len(runner.start("a", choices).result(PATIENCE_S).samples) == trained


def test_a_command_that_fails_is_judged_though_it_has_also_asked_an_untrained_model(launch, lab, monkeypatch):
    async def tree(book, rollout, real=AsyncRollbook.tree):
        found = await real(book, rollout)
        return SimpleNamespace(
            calls=[SimpleNamespace(left_out="not_trained", fate="delivered"), *found.calls]
        )

    monkeypatch.setattr(AsyncRollbook, "tree", tree)
    agent = InSandbox(lab.boxes, ["python3", "-S", "-c", ASKS + "sys.exit(1)"], lambda _: 0, exit_codes=None)
    assert launch(agent, tries=1).start("a", [1], on_policy=True).result(PATIENCE_S).reward == 0


CLEANS = "os.system('find . -mindepth 1 -delete')\n"


def test_an_agent_that_cleans_its_directory_keeps_the_note_of_its_last_call(launch, lab):
    runner = launch(InSandbox(lab.boxes, ["python3", "-S", "-c", ASKS + CLEANS]), tries=1)
    assert [len(runner.start(str(each), each).result(PATIENCE_S).samples) for each in ([1], [1, 2])] == [1, 0]


@pytest.mark.parametrize("own_folder", [Processes.own_folder, None])
def test_a_command_runs_again_on_a_disk_whose_directory_it_has_cleaned(lab, own_folder):
    script = "ls -A; test -e ../cleaned && exit; find . -mindepth 1 -delete"
    script += "; touch ../cleaned; echo ready; sleep 600"
    command, files = under_exec(["sh", "-c", script], own_folder)
    files["task.json"] = b"{}"
    lab.boxes.start("a", command, caller := Caller("http://127.0.0.1:9/r/a", "key"), files=files)
    until(lambda: b"ready" in lab.boxes.output("a"), "its cleaning")
    lab.boxes.snapshot("a", "s")
    lab.boxes.restore("b", "s", caller)
    until(lambda: lab.boxes.state("b") != "running", "its end")
    assert lab.boxes.state("b") == 0
    assert lab.boxes.output("b") == b"task.json\nready\n"


def test_a_task_file_that_the_agent_has_deleted_stays_deleted(launch, lab):
    script = "test -e ../cleaned && exec ls; rm *.json; touch ../cleaned; echo ready; sleep 600"
    launch(InSandbox(lab.boxes, ["sh", "-c", script])).start("a", {"answer": 42})
    [box] = until(
        lambda: [name for name, state in lab.boxes.sandboxes().items() if state == "running"], "a box"
    )
    until(lambda: b"ready" in lab.boxes.output(box), "its cleaning")
    lab.boxes.snapshot(box, "s")
    lab.boxes.restore("b", "s", Caller("http://127.0.0.1:9/r/a", "key"))
    until(lambda: lab.boxes.state("b") != "running", "its end")
    assert (lab.boxes.state("b"), lab.boxes.output("b")) == (0, b"ready\n")


@pytest.mark.parametrize(("choices", "trained"), [([1], 1), ([1, 2], 0)])
def test_a_note_in_the_working_directory_still_names_the_last_call(
    launch, lab, monkeypatch, choices, trained
):
    """As in a sandbox that 0.4.0 began."""

    def start(*words, **more):
        monkeypatch.undo()
        Processes.start(lab.boxes, *words, **more)

    lab.boxes.start = start
    monkeypatch.setattr(lab.boxes, "own_folder", None)
    runner = launch(InSandbox(lab.boxes, ["python3", "-S", "-c", ASKS]), tries=1)
    assert len(runner.start("a", choices).result(PATIENCE_S).samples) == trained


def test_no_two_sandboxes_get_one_key_and_a_survivors_is_refused(launch, lab, tmp_path, monkeypatch):
    def note(name, episode, caller):
        episodes.append(copy(episode))
        begin(name, episode, caller)

    episodes, begin = [], lab.agent._begin
    monkeypatch.setattr(InSandbox, "_begin", staticmethod(note))
    runner = launch(lab.agent, tries=1)
    started, first = lab.start(runner, "a"), lab.box("a")
    runner.save(tmp_path / "1", 1)
    lab.kill(first)
    lab.box("a", len(lab.calls(lab.box("a", but=first))) + 1, but=first)
    forks = runner.fork("a", ["a.1", "a.2"])
    until(lambda: len(episodes) == 4, "the forks")
    assert len({each.key for each in episodes}) == 4
    with pytest.raises(ClientResponseError, match="410"):
        asyncio.run(ask(episodes[0], [{"role": "user", "content": "A copy of the first sandbox."}]))
    lab.let_end(started)
    assert all(each.result(PATIENCE_S).reward for each in forks)


def test_a_request_that_came_late_is_not_the_last_call(launch, lab, book):
    def wait_for_deliveries(count):
        calls = partial(book().calls, episodes[0].rollout)
        until(lambda: [each.fate for each in calls()] == ["delivered"] * count, f"{count} deliveries")

    def let_exit():
        """Its relay ends with its sandbox, perhaps before it has given the last receipt."""
        wait_for_deliveries(1)
        lab.gate.touch()

    def judge(read):
        """The ledger gets a request after the last reply that the agent read."""
        asyncio.run(ask(episodes[0], [{"role": "user", "content": "Given up, and late."}]))
        wait_for_deliveries(2)

    async def agent(episode):
        episodes.append(episode)
        stays = f"import time\nwhile not os.path.exists({str(lab.gate)!r}): time.sleep(0.01)"
        boxed = InSandbox(lab.boxes, ["python3", "-S", "-c", ASKS + stays], judge)
        return (await asyncio.gather(boxed(episode), asyncio.to_thread(let_exit)))[0]

    episodes = []
    with pytest.raises(AgentFailed, match="Nothing proves that the agent used 2 of its 2"):
        launch(agent, tries=1).start("a", [1]).result(PATIENCE_S)


def test_a_last_save_has_the_sandboxes_that_the_same_signal_killed(launch, lab, tmp_path):
    before = signal.signal(signal.SIGTERM, lambda *_: None)
    try:
        with launch(lab.agent, tries=1) as runner:
            lab.start(runner, "a")
            box = lab.box("a")
            runner.save(tmp_path / "0", 0)
            early = snapshots_in(tmp_path / "0")
            os.killpg(os.getpgid(lab.boxes.pid(box)), signal.SIGTERM)
            signal.raise_signal(signal.SIGTERM)
    finally:
        signal.signal(signal.SIGTERM, before)
    assert len(snapshots_in(tmp_path / "0")) == len(early) == 1
    assert saved(tmp_path / "0")["tasks"]["a"]["rollout"] == rollout_of(box)


@pytest.mark.parametrize("in_a_save", [False, True])
def test_a_last_save_has_a_sandbox_in_a_long_tool_as_of_its_last_snapshot(
    launch, lab, tmp_path, monkeypatch, in_a_save
):
    monkeypatch.setattr("rollbook.trainers.cuts.SNAPSHOTS_SHARE", 0.1)
    runner = launch(lab.agent, tries=1)
    for name in "ab":
        lab.start(runner, name)
    slow, quick = map(lab.box, "ab")
    runner.save(tmp_path / "0", 0)
    early = saved(tmp_path / "0")["tasks"]
    lab.box("a", len(lab.calls(slow)) + 2)
    (lab.gate.parent / "slow-a").touch()
    until(lambda: "in_tool" in lab.state(slow), "its long tool")
    with ThreadPoolExecutor() as trainer:
        if in_a_save:
            trainer.submit(runner.save, tmp_path / "0", 0)
            until(runner._saver.lock.locked, "the save")
        runner._on_sigterm().result(PATIENCE_S)
    late = saved(tmp_path / "0")["tasks"]
    assert [late[name]["snapshot"] == early[name]["snapshot"] for name in "ab"] == [True, False]
    runner.close()
    (lab.gate.parent / "slow-a").unlink()
    runner = launch(lab.agent, tries=1)
    assert runner.restore(tmp_path / "0", 0) == {"a", "b"}
    results = lab.let_end(*(lab.start(runner, name) for name in "ab"))
    assert [each.rollout for each in results] == [rollout_of(slow), rollout_of(quick)]
