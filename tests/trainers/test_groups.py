"""Each group comes once, from weights that are new enough, however the job is interrupted."""

import asyncio
import itertools
import json
import shutil
from concurrent.futures import Future

import pytest

from rollbook import Rollbook, RollbookError, Runner
from rollbook.trainers import AgentFailed, Result
from rollbook.trainers.groups import Feed, Pace, Record
from rollbook.trainers.publishing import ModelServers
from tests.support.cluster import running_cluster
from tests.support.waiting import PATIENCE_S, until
from tests.trainers.agents import Chatter, calls_of, start


def tasks(count=None):
    return ((number, {"prompt": str(number)}) for number in (range(count) if count else itertools.count()))


def versions(group):
    return {
        int(each.version or each.since)
        for r in group.results
        for s in r.samples
        for each in s.weight_versions
    }


def test_each_task_gives_one_group_and_only_so_many_are_under_way(launch):
    runner, keys = launch(agent := Chatter()), []
    for group in runner.groups(tasks(7), size=3, in_flight=2, sampling={"temperature": 0.5}):
        keys.append(group.key)
        assert len(agent.episodes) <= len(keys) + 2
        assert [each.reward for each in group.results] == [1] * 3
        assert len({each.rollout for each in group.results}) == 3
        assert group.results[0].samples[0].spans[0].sampling["temperature"] == 0.5
    assert sorted(keys) == list(range(7))


def test_the_oldest_group_that_has_ended_is_found_with_no_look_at_the_others():
    class Counted(Future):
        def done(self):
            looks.append(self)
            return super().done()

    def end(*numbers):
        for key in (f"{number}/{member}" for number in numbers for member in (1, 0)):
            started[key].set_result(Result(key, 1, []))

    def begin(key, _):
        started[key] = Counted()
        if key == "99/1":
            end(99)
        return started[key]

    looks, started = [], {}
    groups = Feed(begin, lambda _: None, lambda: 0, Record(), 2, 100, None, None).groups(tasks(100))
    assert next(groups).key == 99
    looks.clear()
    end(98, 50, 97)
    started["0/0"].set_result(Result("0/0", 1, []))
    assert [next(groups).key for _ in range(3)] == [50, 97, 98]
    assert len(looks) < 20


@pytest.mark.parametrize("max_lag", [0, 2])
def test_starts_are_paced_so_that_no_group_is_late(launch, max_lag):
    runner, taken = launch(agent := Chatter()), []
    groups = runner.groups(tasks(), size=2, in_flight=64, max_lag=max_lag, per_step=2)
    for step in range(5):
        for group in itertools.islice(groups, 2):
            assert step - min(versions(group)) == group.lag <= max_lag
            taken.append(group.key)
            assert len(agent.episodes) <= 2 * (step + max_lag + 1)
        # With every group ended, the order in which they come is not left to chance.
        until(lambda: not runner._unfinished, "the groups under way")
        runner.set_weights(step + 1)
    assert (sorted(taken), runner.late_groups) == (list(range(10)), 0)


@pytest.mark.parametrize(("stride", "max_lag", "room"), [(1, 0, 4), (1, 2, 12), (2, 2, 8), (3, 2, 4)])
def test_the_pace_is_that_of_the_trainers_last_step(stride, max_lag, room):
    pace = Pace()
    for _ in range(4):
        pace.took(0)
    assert pace.room(0, max_lag, None) > 1000
    assert pace.room(stride, max_lag, None) == room
    pace.took(stride)
    assert pace.room(stride, max_lag, None) == room - 1


def test_a_late_group_runs_again_whole_and_is_counted_and_waited_for(launch):
    runner = launch(agent := Chatter(stuck=["0"]))
    groups, given = runner.groups(tasks(), size=2, in_flight=3, max_lag=1), []
    for step in itertools.count():
        given.append(group := next(groups))
        assert step - min(versions(group)) <= 1
        if group.key == 0:
            break
        until(lambda: agent.calls.get("0"), "a reply for the slow group")
        runner.set_weights(step + 1)
        if step == 2:
            agent.stuck.clear()
    first = {each.rollout for each in agent.episodes["0"][:2]}
    assert group.reruns == 1 <= runner.late_groups
    assert len(agent.episodes["0"]) == 4 and not first & {each.rollout for each in group.results}
    assert len({each.key for each in given}) == len(given)


def test_a_group_of_weights_that_the_run_went_back_from_runs_again(launch):
    (runner := launch(Chatter())).set_weights(5)
    groups = runner.groups(tasks(2), size=1, max_lag=2)
    next(groups)
    until(lambda: not runner._unfinished, "the other group")
    runner.set_weights(3)
    assert versions(next(groups)) == {3}


def test_groups_that_are_asked_for_anew_after_going_back_wait_for_a_save_under_way(launch):
    def end_the_save():
        runner._saver.lock.release()
        agent.stuck.clear()

    (runner := launch(agent := Chatter(stuck=["1"]))).set_weights(5)
    next(runner.groups(tasks(2), size=1))
    runner._submit(runner._saver.lock.acquire()).result()
    runner.set_weights(3)
    runner._loop.call_soon_threadsafe(runner._loop.call_later, 0.5, end_the_save)
    assert [versions(group) for group in runner.groups(tasks(2), size=1)] == [{3}]


@pytest.mark.parametrize("lost", [None, "rollbook.json", "a later step's weights"])
def test_a_resume_gives_each_group_that_its_step_had_not_consumed(launch, tmp_path, lost):
    groups = (runner := launch(old := Chatter(stuck=["1"]))).groups(tasks(8), size=2, in_flight=4, max_lag=3)
    learned = [next(groups).key for _ in range(2)]
    until(lambda: len(old.episodes["1"]) == 2 and old.calls["1"], "a reply for the slow group")
    runner.set_weights(1)
    runner.save(folder := tmp_path / "latest", 1)
    next(groups), next(groups)
    if lost == "a later step's weights":
        runner.set_weights(2)
        runner.save(folder, 2)
    runner.close()
    if lost == "rollbook.json":
        (folder / lost).unlink()

    (runner := launch(Chatter())).restore(folder, 1)
    again = {group.key: group for group in runner.groups(reversed(list(tasks(8))), size=2, max_lag=3)}
    assert sorted([*learned, *again]) == list(range(8))
    went_on = old.calls["1"][0] in [calls_of(each)[0] for each in again[1].results]
    assert went_on == (lost != "rollbook.json")


def test_what_was_consumed_is_saved_though_the_ledgers_checkpoint_is_refused(launch, book, tmp_path):
    first = next((runner := launch(Chatter())).groups(tasks(3), size=1)).key
    with book().checkpoint("in-the-way-of-groups"):
        runner.save(tmp_path / "1", 1)
        runner.close()
    (runner := launch(Chatter())).restore(tmp_path / "1", 1)
    assert {group.key for group in runner.groups(tasks(3), size=1)} == {0, 1, 2} - {first}


def test_a_branch_goes_on_from_another_jobs_groups(small_cluster, launch, tmp_path):
    with Runner(small_cluster.dir, Chatter(), tmp_path / "first") as runner:
        first = next(runner.groups(tasks(3), size=1)).key
        runner.save(folder := tmp_path / "first" / "1", 1)
    (runner := launch(Chatter())).restore(folder, 1)
    second = next(runner.groups(tasks(3), size=1)).key
    runner.save(tmp_path / "2", 2)
    assert json.loads((tmp_path / "2" / "rollbook-groups.json").read_text())["steps"]["2"]["keys"] != []
    runner.close()
    shutil.rmtree(folder)
    (runner := launch(Chatter())).restore(tmp_path / "2", 2)
    assert sorted([first, second, *(group.key for group in runner.groups(tasks(3), size=1))]) == [0, 1, 2]


def test_a_folder_that_does_not_say_what_was_consumed_gives_no_groups(launch, tmp_path):
    (tmp_path / "7").mkdir()
    (runner := launch(Chatter())).restore(tmp_path / "7", 7)
    with pytest.raises(RollbookError, match="which groups step 7 had consumed"):
        runner.groups(tasks(3))


def test_a_loop_that_breaks_goes_on_in_its_next_call(launch):
    runner = launch(agent := Chatter())
    keys = [next(runner.groups(tasks(4), size=1)).key for _ in range(4)]
    assert sorted(keys) == [0, 1, 2, 3] and {len(each) for each in agent.episodes.values()} == {1}


def test_mistakes_in_groups_are_named(launch):
    runner = launch(Chatter())
    with pytest.raises(ValueError, match="`size` must be"):
        runner.groups([], size=0)
    with pytest.raises(TypeError, match="pairs of a key and a task"):
        next(runner.groups([{"prompt": "a", "answer": "b"}]))
    assert len(list(runner.groups(dict(tasks(1)), size=1))) == 1
    with pytest.raises(ValueError, match="come twice"):
        next(runner.groups(tasks(1)))
    with pytest.raises(AgentFailed):
        next(runner.groups([("bad", {})], size=1))


@pytest.fixture(scope="module", params=["vllm", "sglang"])
def own_cluster(request, tmp_path_factory):
    """Its stub is paused and given versions."""
    options = [f"--stub-args=--vary --tokens 8 --engine {request.param}"]
    with running_cluster(
        tmp_path_factory.mktemp("engine") / "run", hosts=1, workers=1, options=options
    ) as cluster:
        yield cluster


@pytest.mark.parametrize("abort", [True, False])
def test_no_token_is_made_while_weights_load_and_later_ones_have_their_step(own_cluster, tmp_path, abort):
    def load():
        started.append(start(runner, "a"))
        until(
            lambda: (
                list(runner_book.rollouts(state="live", prefix=agent.episodes["a"][0].rollout))
                if agent.episodes["a"]
                else None
            ),
            "its call",
        )
        assert not agent.calls["a"]
        if len(started) == 1:
            raise OSError("The weights are torn.")

    started, runner_book = [], Rollbook.from_dir(own_cluster.dir)
    with Runner(own_cluster.dir, agent := Chatter(), tmp_path) as runner:
        runner.publish(9, lambda: None)
        with pytest.raises(TypeError, match="cannot be async"):
            runner.publish(10, lambda: asyncio.sleep(0))
        with pytest.raises(OSError, match="torn"):
            runner.publish(10, load, abort=abort)
        runner.publish(10, load, abort=abort)
        (sample,) = started[0].result(PATIENCE_S).samples
        assert {each.version for each in sample.weight_versions} == {"10"}


@pytest.mark.parametrize("abort", [True, False])
def test_publish_pauses_in_no_mode_that_leaves_a_token_in_flight(own_cluster, tmp_path, monkeypatch, abort):
    async def post(servers, root, path, body, **options):
        if (served := await real(servers, root, path, body, **options)) and "pause" in path:
            modes.append(body.get("mode") or path.partition("mode=")[2])
        return served

    modes, real = [], ModelServers._post
    monkeypatch.setattr(ModelServers, "_post", post)
    with Runner(own_cluster.dir, Chatter(), tmp_path) as runner:
        runner.publish(1, lambda: None, abort=abort)
    assert modes in ([["abort"]] if abort else [["retract"], ["keep"]])


def test_engines_whose_versions_are_not_the_steps_stop_the_job(own_cluster, tmp_path):
    with Runner(own_cluster.dir, Chatter(), tmp_path) as runner:
        runner.publish(1, lambda: None)
        runner.set_weights(5)
        with pytest.raises(RollbookError, match=r"the versions \[1\]"):
            next(runner.groups(tasks(1), size=1, max_lag=1))


def test_a_run_that_begins_with_a_restore_keeps_its_first_steps_rollouts(launch, tmp_path, caplog):
    (runner := launch(Chatter())).restore(tmp_path / "latest", 0)
    (first,) = runner.groups(tasks(1), size=1)
    until(lambda: (tmp_path / "latest" / "rollbook.json").exists(), "a save")
    runner.set_weights(1)
    runner.save(tmp_path / "latest", 1)  # The job is killed before it writes that step's weights.
    runner.close()
    (runner := launch(Chatter())).restore(tmp_path / "latest", 0)
    (again,) = runner.groups(tasks(1), size=1)
    assert (again.results[0].rollout, caplog.text) == (first.results[0].rollout, "")
