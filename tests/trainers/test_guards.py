"""What a runner cannot show to be fit for training stops the try or the job, with the cause."""

import asyncio
import json
import subprocess
import sys
import threading
from base64 import b64encode
from contextlib import ExitStack, contextmanager
from types import SimpleNamespace
from urllib.request import Request, urlopen
from uuid import uuid4

import numpy as np
import pytest
from aiohttp import web

from rollbook import AsyncRollbook, Outcome, RollbookError, Runner
from rollbook.client.samples import Weights
from rollbook.stub.model import Model
from rollbook.stub.server import make_app
from rollbook.trainers import AgentFailed
from rollbook.trainers.groups import steps_of
from rollbook.trainers.publishing import ModelServers
from rollbook.trainers.sampling import truncation
from rollbook.trainers.sandboxes import SnapshotMissing
from tests.support.cluster import running_cluster
from tests.support.threaded import serving
from tests.support.waiting import PATIENCE_S, until
from tests.trainers.agents import Chatter, ask, calls_of, get_stuck, run, saved, start

HI = [{"role": "user", "content": "Hi"}]


def tasks(count):
    return ((number, {"prompt": str(number)}) for number in range(count))


def one_turn(outcome, **sends):
    async def agent(episode):
        episode.sampling.update(sends)
        return outcome((await ask(episode, HI))[0])

    return agent


@pytest.fixture(scope="module")
def own_cluster(tmp_path_factory):
    """Its servers are replaced, paused and given versions."""
    with running_cluster(tmp_path_factory.mktemp("guards") / "run", hosts=1, workers=1) as cluster:
        yield cluster


@contextmanager
def served_by(runner, app):
    before = runner.servers()
    with serving(app) as root:
        runner.set_engines([f"{root}/v1"])
        try:
            yield root
        finally:
            runner.set_engines(f"{each}/v1" for each in before)


@pytest.mark.parametrize(
    "ranges, steps",
    [
        ([Weights("4", 1, 2), Weights(None, 2, 3, "5")], {4, 5}),
        ([Weights("4", 1, 2), Weights(None, 2, 3)], {4, None}),
        ([Weights("base", 1, 3)], {None}),
        ([Weights(None, 0, 1), Weights("4", 1, 3)], {4}),
        ([], {None}),
    ],
)
def test_a_trained_token_has_a_step_only_if_its_label_names_one(ranges, steps):
    sample = SimpleNamespace(loss_mask=np.array([0, 1, 1]), weight_versions=ranges)
    assert set(steps_of(SimpleNamespace(samples=[sample], began_in=4))) == steps


@pytest.mark.parametrize("step, version", [(1, "default"), (50, "default"), (50, "base")])
def test_a_restarted_server_gives_no_group_until_the_next_publish(own_cluster, tmp_path, step, version):
    with Runner(own_cluster.dir, Chatter(), tmp_path) as runner:
        runner.publish(step, lambda: None)
        assert next(runner.groups([("before", {"prompt": "a"})], size=1, max_lag=1)).lag == 0
        (server,) = runner.servers()
        body, headers = json.dumps({"new_version": version}).encode(), {"Content-Type": "application/json"}
        urlopen(Request(f"{server}/update_weight_version", body, headers)).close()
        until(lambda: not labels(run(runner, uuid4().hex)) - {None, "base"}, "no step")
        with pytest.raises(RollbookError, match="has restarted"):
            next(runner.groups(tasks(1), size=1, max_lag=1))
        runner.publish(step, lambda: None)
        assert labels(next(runner.groups(tasks(1), size=1, max_lag=1)).results[0]) == {str(step)}


def labels(result):
    return {each.version or each.since for sample in result.samples for each in sample.weight_versions}


def test_groups_that_were_asked_for_before_a_restore_are_refused(launch, tmp_path):
    groups = (runner := launch(agent := Chatter())).groups(tasks(3), size=1)
    runner.restore(tmp_path / "0", 0)
    with pytest.raises(RollbookError, match="before a `restore`"):
        next(groups)
    assert not agent.episodes


@pytest.mark.parametrize("then", ["goes on", "is resumed"])
def test_no_group_has_discarded_weights_though_their_version_has_come_again(launch, tmp_path, then):
    (runner := launch(old := Chatter(stuck=["1"]))).set_weights(5)
    groups = runner.groups(tasks(2), size=1, max_lag=2)
    assert next(groups).key == 0
    discarded = until(lambda: old.calls.get("1"), "a reply for the slow group")[0]
    for step in 3, 4, 5:
        runner.set_weights(step)
    if then == "is resumed":
        runner.save(tmp_path / "5", 5)
        runner.close()
        (runner := launch(Chatter())).restore(tmp_path / "5", 5)
        groups = runner.groups(tasks(2), size=1, max_lag=2)
    old.stuck.clear()
    (group,) = groups
    assert group.key == 1 and discarded not in calls_of(group.results[0])


def test_nor_has_one_that_was_restored_before_the_run_went_back(launch, tmp_path):
    (runner := launch(old := Chatter(stuck=["1"]))).set_weights(5)
    next(runner.groups(tasks(2), size=1))
    discarded = until(lambda: old.calls.get("1"), "a reply for the slow group")[0]
    runner.save(tmp_path / "5", 5)
    runner.close()
    runner = launch(Chatter())
    assert "1/0" in runner.restore(tmp_path / "5", 5)
    for step in 3, 5:
        runner.set_weights(step)
    (group,) = runner.groups(tasks(2), size=1, max_lag=2)
    assert discarded not in calls_of(group.results[0])


def lose_the_list(folder, format=None):
    (folder / "rollbook-groups.json").unlink()
    if format:
        (folder / "rollbook.json").write_text(json.dumps(saved(folder) | {"format": format}))


@pytest.mark.parametrize("format, count", [(None, 1), (None, 2), (4, 2)])
def test_a_folder_that_has_lost_its_list_of_groups_gives_none(launch, tmp_path, format, count):
    next((runner := launch(agent := Chatter(stuck=["1"]))).groups(tasks(count), size=1))
    until(lambda: len(agent.calls) == count and all(agent.calls.values()), "a reply for each")
    runner.save(tmp_path / "1", 1)
    runner.close()
    lose_the_list(tmp_path / "1", format)
    (runner := launch(Chatter())).restore(tmp_path / "1", 1)
    with pytest.raises(RollbookError, match="which groups step 1 had consumed"):
        runner.groups(tasks(count))


NO_TRACE = pytest.mark.xfail(
    strict=True, raises=pytest.fail.Exception, reason="It is just what a save before any group wrote."
)


@pytest.mark.parametrize("steps", [(1, 2), pytest.param((2,), marks=NO_TRACE)])
def test_an_earlier_releases_folder_that_has_lost_its_list_and_has_no_member_gives_no_group(
    launch, tmp_path, steps
):
    runner = launch(Chatter())
    assert len(list(runner.groups(tasks(1), size=1))) == 1
    for step in steps:
        runner.save(tmp_path / str(step), step)
    runner.close()
    lose_the_list(folder := tmp_path / "2", format=4)
    (folder / "rollbook.json").write_text(json.dumps(saved(folder) | {"tasks": {}}))
    (runner := launch(Chatter())).restore(folder, 2)
    with pytest.raises(RollbookError, match="which groups step 2 had consumed"):
        runner.groups(tasks(1))


def test_a_folder_that_an_earlier_release_saved_before_any_group_opens_again_and_again(launch, tmp_path):
    run(runner := launch(Chatter()), "a")
    runner.save(folder := tmp_path / "7", 7)
    runner.close()
    lose_the_list(folder, format=4)
    for _ in range(2):
        runner = launch(Chatter())
        assert "a" in runner.restore(folder, 7)
        assert [group.key for group in runner.groups(tasks(1), size=1)] == [0]
        until(lambda: saved(folder)["format"] > 4, "a save")
        runner.close()


@pytest.fixture
def replace(own_cluster, tmp_path, monkeypatch):
    """Gives a job, and a function that starts its successor. The first never notices by itself."""
    monkeypatch.setattr("rollbook.trainers.claim.POLL_S", 600)
    with ExitStack() as stack:

        def job(directory, **options):
            return stack.enter_context(Runner(own_cluster.dir, Chatter(), tmp_path / directory, **options))

        def successor(how):
            second = job("job") if how == "a resume" else job("other", take_over=True)
            second.restore(tmp_path / "job/1", 1) if how == "a resume" else second.sweep()
            second.publish(1, lambda: None)

        (first := job("job")).publish(1, lambda: None)
        first.save(tmp_path / "job/1", 1)
        yield first, successor


@pytest.mark.parametrize("how", ["a resume", "a takeover"])
@pytest.mark.parametrize("when", ["before publish", "in its pause", "in its load"])
def test_a_job_that_has_been_replaced_takes_no_further_step_on_the_servers(replace, monkeypatch, how, when):
    def reach(moment):
        if moment == when:
            successor(how)
            replaced.set()

    async def post(servers, root, path, *body, real=ModelServers._post, **options):
        late.extend([path] * replaced.is_set())
        served = await real(servers, root, path, *body, **options)
        if served and "pause" in path and not paused:
            paused.append(root)
            await asyncio.to_thread(reach, "in its pause")
        return served

    def load():
        late.extend(["load"] * replaced.is_set())
        reach("in its load")

    (first, successor), replaced, late, paused = replace, threading.Event(), [], []
    monkeypatch.setattr(ModelServers, "_post", post)
    reach("before publish")
    with pytest.raises(RollbookError, match=r"other_run|timeline_ended"):
        first.publish(2, load)
    assert replaced.is_set() and not late


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="Model servers take weights from anyone.")
def test_a_job_that_stands_still_in_its_load_does_not_overwrite_its_successors_weights(replace):
    def load():
        successor("a resume")
        loaded.append("the replaced job's")

    (first, successor), loaded = replace, []
    with pytest.raises(RollbookError):
        first.publish(2, load)
    assert not loaded


def test_an_agent_that_was_cut_with_its_forks_is_not_saved_with_a_later_outcome(
    small_cluster, launch, tmp_path
):
    async def agent(episode):
        if episode.task["prompt"] == "slow":
            episode.snapshot = slow_snapshot
        call, reply = await ask(episode, HI)
        if episode.task["prompt"] == "forking":
            await book.fork(episode.rollout, at=call, into=[f"{episode.rollout}.helper"])
        ready.append(episode)
        await (others_turn if episode.task["prompt"] == "forking" else asyncio.Event()).wait()
        return Outcome(1, (await ask(episode, [*HI, reply, *HI]))[0], [call])

    async def slow_snapshot(_):
        """Those with forks have had their turn. This one keeps the roll open until the other has ended."""
        others_turn.set()
        await asyncio.wrap_future(forking)
        return "id"

    book, ready, others_turn = AsyncRollbook.from_dir(small_cluster.dir), [], asyncio.Event()
    runner = launch(agent, snapshots_at_once=8, snapshot_limit_s=PATIENCE_S)
    runner._saver.hurry = lambda: None  # A later save would have the whole rollout.
    forking, _ = start(runner, "forking"), start(runner, "slow")
    until(lambda: len(ready) == 2, "a reply for each")
    runner.save(tmp_path / "0", 0)
    assert forking.result(0).reward and set(saved(tmp_path / "0")["tasks"]) == {"slow"}


def test_a_fork_whose_origin_has_lost_its_snapshot_starts_from_its_task(launch):
    class Unrestorable(Chatter):
        async def __call__(self, episode):
            if episode.restored:
                raise SnapshotMissing("It was on another machine.")
            return await super().__call__(episode)

    get_stuck(runner := launch(agent := Unrestorable(stuck=["a"]), tries=1), agent, "a")
    (fork,) = runner.fork("a", ["b"])
    agent.stuck.clear()
    assert len(calls_of(fork.result(PATIENCE_S))) == 3


@pytest.mark.parametrize("named", [lambda call: call, lambda _: "latest", lambda _: None])
def test_a_rollout_whose_replies_all_lack_what_is_recorded_fails_its_try(recording, tmp_path, named):
    with (
        Runner(recording.dir, one_turn(lambda call: Outcome(1, named(call), [call])), tmp_path) as runner,
        served_by(runner, make_app(Model())),
        pytest.raises(AgentFailed, match="`record`"),
    ):
        run(runner, "a", on_policy=True)


def test_so_does_one_that_names_only_its_latest_reply(recording, tmp_path):
    with (
        Runner(recording.dir, one_turn(lambda _: Outcome(1, "latest")), tmp_path, tries=1) as runner,
        served_by(runner, make_app(Model())),
        pytest.raises(AgentFailed, match="`record`"),
    ):
        run(runner, "a", on_policy=True)


@pytest.fixture(scope="module")
def recording(tmp_path_factory):
    directory, options = tmp_path_factory.mktemp("recording") / "run", ["--record", "sampling_mask"]
    with running_cluster(directory, hosts=1, workers=1, options=options) as cluster:
        yield cluster


def test_a_rollout_that_trains_on_none_of_its_replies_fails_its_try_unless_that_is_meant(launch):
    async def silent(_):
        return Outcome(0, None)

    runner = launch(one_turn(lambda _: Outcome(1, None)), tries=1)
    with pytest.raises(AgentFailed, match="none of its replies, which are unproven"):
        run(runner, "a", on_policy=True)
    assert run(runner, "an evaluation").reward == 1
    assert not run(launch(one_turn(lambda _: Outcome(1, None, []))), "b", on_policy=True).samples
    assert not run(launch(silent), "c", on_policy=True).samples


@pytest.mark.parametrize(
    "sends",
    [
        {"response_format": {"type": "json_object"}},
        {"structured_outputs": {"regex": "a"}},
        {"structured_outputs": {"regex": "a" * 40_000}},
        {"tools": [{"type": "function", "function": {"name": "run"}}], "tool_choice": "required"},
    ],
    ids=["a format", "a grammar", "one too long for a span", "a forced tool"],
)
def test_a_reply_under_the_agents_own_grammar_needs_a_mask(own_cluster, tmp_path, sends):
    agent = one_turn(lambda call: Outcome(1, call), **sends)
    with (
        Runner(own_cluster.dir, agent, tmp_path, tries=1) as runner,
        served_by(runner, make_app(Model())),
        pytest.raises(AgentFailed, match="has no sampling mask"),
    ):
        run(runner, "a", on_policy=True)


def test_a_models_unknown_defaults_may_truncate_unless_the_request_turned_them_off():
    assert truncation({"defaults": "unknown", "top_p": 1})
    assert not truncation({"defaults": "unknown", "top_p": 1, "top_k": -1, "min_p": 0})


def test_a_restored_rollout_that_outgrows_the_new_max_length_starts_again_for_free(launch, tmp_path):
    async def agent(episode):
        """A restored one goes on with a long prompt."""
        call, _ = await ask(episode, [{"role": "user", "content": "long " * 200}] if episode.restored else HI)
        episode.snapshot = lambda _: "id"
        called.set()
        await asyncio.sleep(0 if resumed else PATIENCE_S)
        return Outcome(1, call, [call])

    called, resumed = threading.Event(), False
    start(runner := launch(agent), "a")
    assert called.wait(PATIENCE_S)
    runner.save(tmp_path / "0", 0)
    runner.close()
    resumed, runner = True, launch(agent, max_length=100, tries=1)
    assert runner.restore(tmp_path / "0", 0) == {"a"}
    (sample,) = run(runner, "a").samples
    assert len(sample.token_ids) <= 100


def test_publish_takes_a_login_as_its_key(own_cluster, tmp_path):
    @web.middleware
    async def with_login(request, handler):
        if request.headers.get("Authorization") != f"Basic {b64encode(b'trainer:made-up').decode()}":
            return web.Response(status=401, headers={"WWW-Authenticate": 'Basic realm="models"'})
        return await handler(request)

    (app := make_app(Model())).middlewares.append(with_login)
    with Runner(own_cluster.dir, Chatter(), tmp_path) as runner, serving(app) as root:
        runner.servers, loads = lambda: [root], []
        with pytest.raises(RollbookError, match="USER:PASSWORD"):
            runner.publish(1, lambda: loads.append(1), key="trainer:wrong")
        runner.publish(2, lambda: loads.append(2), key="trainer:made-up")
    assert loads == [2]


LOW_LIMIT = """
import resource, sys
import rollbook
hard = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
resource.setrlimit(resource.RLIMIT_NOFILE, (256, hard))
{}
assert resource.getrlimit(resource.RLIMIT_NOFILE)[0] == hard
"""


@pytest.mark.parametrize(
    "work",
    [
        "rollbook.Runner(sys.argv[1], print, sys.argv[2]).close()",
        "from rollbook.agent import HttpClient; HttpClient().get(sys.argv[3])",
    ],
    ids=["a runner", "the HTTP client"],
)
def test_the_soft_limit_on_open_files_does_not_bound_the_calls(small_cluster, book, tmp_path, work):
    models = f"{book().base_url('open-files')}/models"
    command = [sys.executable, "-c", LOW_LIMIT.format(work), small_cluster.dir, tmp_path, models]
    assert subprocess.run(command, timeout=PATIENCE_S).returncode == 0
