"""Rolling checkpoints through the Python clients and the commands."""

import asyncio
import concurrent.futures
import json
import signal
import subprocess
import sys
import threading
import time
from collections import Counter, defaultdict
from pathlib import Path

import numpy as np
import pytest

from rollbook import AsyncRollbook, CheckpointRefused, Unavailable
from rollbook.client import Hold, Roll, rolling
from rollbook.core.cluster.placement import shard_of
from tests.cluster.support import begun
from tests.cluster.support import book as book
from tests.operations.support import scrape, total
from tests.support.cluster import ROLLBOOK
from tests.support.waiting import PATIENCE_S, until


def test_each_rollout_is_released_while_anothers_snapshot_still_runs(scene, book):
    (quick, slow), checkpoint = begun(scene, 2), scene.checkpoint()
    exchanges = {agent.rollout: agent.generating() for agent in (quick, slow)}
    both_held, quick_went_on = threading.Barrier(2, timeout=PATIENCE_S), []

    def snapshot(rollout):
        agent = quick if rollout == quick.rollout else slow
        agent.let_generate()
        scene.cluster.wait_for_calls("held", 2)
        both_held.wait()
        if agent is slow:
            quick.take(exchanges[quick.rollout].answer())
            quick_went_on.append(quick.turn())
            assert not exchanges[slow.rollout].has_bytes(0)
        return f"snap-{rollout}"

    with book.rolling(checkpoint.name) as roll:
        roll.metadata = {"cursor": 7}
        roll.each(snapshot)
    assert not roll.failures and quick_went_on[0] not in checkpoint.kinds()
    assert Counter(checkpoint.kinds().values()) == {"delivered": 2, "held": 2}
    found = book.get_checkpoint(checkpoint.name)
    assert (found.metadata, found.rolling, found.progress.cut) == ({"cursor": 7}, True, 2)
    assert found.snapshots == {agent.rollout: f"snap-{agent.rollout}" for agent in (quick, slow)}


def requests_of(monkeypatch, verb):
    """The rollouts or holds of each such request, with its options."""
    real, seen = getattr(AsyncRollbook, verb), []

    async def noted(self, name, items, **options):
        seen.append((items := list(items), options))
        return await real(self, name, items, **options)

    monkeypatch.setattr(AsyncRollbook, verb, noted)
    return seen


async def test_rollouts_share_their_holds_and_releases_but_no_hold_spans_shards(scene, monkeypatch):
    client, name = AsyncRollbook.from_dir(scene.cluster.dir), scene.checkpoint().name
    own = {agent.rollout for agent in scene.agents(300)}
    await asyncio.gather(*(client.start(rollout, max_calls=9) for rollout in own))
    holds, releases = requests_of(monkeypatch, "hold"), requests_of(monkeypatch, "release")

    async def snapshot(rollout):
        return rollout.upper()

    async with client.rolling(name) as roll:
        await roll.each(snapshot, only=own.__contains__)
        roll.without += await roll.uncut()
    assert roll.snapshots == {rollout: rollout.upper() for rollout in own}
    assert len(releases) <= len(holds) <= len(own) / 3
    shards = len(scene.cluster.get("/v1/timeline").ok()["homes"])
    assert all(len({shard_of(each, shards) for each in rollouts}) == 1 for rollouts, _ in holds)


async def test_a_rollout_whose_reply_is_being_sent_waits_for_that_alone(scene, monkeypatch):
    client, shards = (
        AsyncRollbook.from_dir(scene.cluster.dir),
        scene.cluster.get("/v1/timeline").ok()["homes"],
    )
    by_shard = defaultdict(list)
    for agent in begun(scene, len(shards) + 1):
        by_shard[shard_of(agent.rollout, len(shards))].append(agent)
    slow, quick, *_ = max(by_shard.values(), key=len)
    exchange, _ = slow.being_sent()
    holds, own = requests_of(monkeypatch, "hold"), {slow.rollout, quick.rollout}

    async def snapshot(rollout):
        if rollout == quick.rollout:
            exchange.reset()

    async with client.rolling(scene.checkpoint().name) as roll:
        await roll.each(snapshot, only=own.__contains__)
        roll.without += await roll.uncut()
    assert roll.snapshots.keys() == own
    assert [(set(rollouts), how.get("wait", True)) for rollouts, how in holds[:2]] == [
        (own, False),
        ({slow.rollout}, True),
    ]


def test_a_snapshot_has_three_tries_and_only_the_one_that_counted_is_kept(scene, book, caplog):
    (fails, flaky, lapses, ends, named), checkpoint, tries = begun(scene, 5), scene.checkpoint(), Counter()

    def snapshot(rollout):
        tries[rollout] += 1
        if rollout == ends.rollout:
            book.cancel(rollout)
        if rollout in (fails.rollout, ends.rollout):
            raise OSError("no space")
        if rollout == flaky.rollout and tries[rollout] < 3:
            next(iter(()))
        if rollout == lapses.rollout and tries[rollout] == 1:
            book.release(checkpoint.name, book.hold(checkpoint.name, [rollout]), ok=False)
        return Path(f"try-{tries[rollout]}")

    with book.rolling(checkpoint.name, metadata="a/path") as roll:
        roll.without.append(named.rollout)
        roll.each(snapshot, at_once=2)
    assert tries == {fails.rollout: 3, flaky.rollout: 3, lapses.rollout: 2, ends.rollout: 1}
    assert roll.without == [named.rollout, fails.rollout] and roll.committed.counts.without == 2
    assert "no space" in roll.failures[fails.rollout] and "no space" in caplog.text
    assert checkpoint.rollouts().keys() == {flaky.rollout, lapses.rollout}
    found = book.get_checkpoint(checkpoint.name)
    assert (found.metadata, found.snapshots) == ("a/path", {flaky.rollout: "try-3", lapses.rollout: "try-2"})


@pytest.mark.parametrize("state", ["sending", "in_doubt"])
async def test_a_rollout_that_cannot_be_held_yet_uses_up_no_try(state, scene, book, monkeypatch):
    (late, never), refusals = begun(scene, 2), Counter()

    async def hold(self, rollouts, **how):
        refusals[rollouts[0]] += 1
        if self.snapshots:
            monkeypatch.setattr(rolling, "UNSETTLED_S", 0)
        unsettled = rollouts == [never.rollout] or refusals[late.rollout] <= 2 * rolling.TRIES
        return [Hold(rollouts[0], state)] if unsettled else await real(self, rollouts, **how)

    real = Roll.hold
    monkeypatch.setattr(Roll, "hold", hold)
    async with AsyncRollbook.from_dir(scene.cluster.dir).rolling(scene.checkpoint().name) as roll:
        await roll.each(lambda rollout: asyncio.sleep(0, "awaited"))
    assert roll.snapshots == {late.rollout: "awaited"}
    assert roll.without == [never.rollout] and state in roll.failures[never.rollout]


async def test_no_more_snapshots_run_at_once_than_asked_and_processes_can_share_them(scene, book):
    agents, name, running, most = begun(scene, 6), scene.checkpoint().name, set(), []
    theirs = {agent.rollout for agent in agents[:2]}

    async def snapshot(rollout):
        running.add(rollout)
        most.append(len(running))
        await asyncio.sleep(0.05)
        running.remove(rollout)

    async with AsyncRollbook.from_dir(scene.cluster.dir).rolling(name) as roll:
        (other := book.join(name)).each(str.upper, only=theirs.__contains__)
        assert other.snapshots.keys() == theirs and len(await roll.uncut()) == 4
        await roll.each(snapshot, at_once=2)
        roll.snapshots |= other.snapshots
    assert len(most) == 4 and max(most) <= 2
    assert book.get_checkpoint(name).snapshots == {rollout: rollout.upper() for rollout in theirs}
    with pytest.raises(CheckpointRefused, match="already committed"):
        book.join(name)


def test_a_block_that_raises_or_leaves_rollouts_uncut_aborts_and_frees_their_replies(scene, book):
    (agent,), checkpoint = begun(scene, 1), scene.checkpoint()
    exchange = agent.generating()
    with pytest.raises(ZeroDivisionError), book.rolling(checkpoint.name) as roll:
        assert [hold.state for hold in roll.hold([agent.rollout])] == ["held"]
        agent.let_generate()
        scene.cluster.wait_for_calls("held", 1)
        raise ZeroDivisionError
    assert checkpoint.show()["state"] == "aborted" and exchange.answer().status == 200

    with pytest.raises(CheckpointRefused, match=agent.rollout) as refusal, book.rolling(checkpoint.name):
        pass
    assert (refusal.value.reason, checkpoint.show()["state"]) == ("uncut", "aborted")


def test_each_stops_with_the_reason_when_its_roll_is_over(scene, book):
    _, name = begun(scene, 3), scene.checkpoint().name
    with pytest.raises(CheckpointRefused, match="aborted"), book.rolling(name) as roll:
        roll.each(lambda rollout: book.abort(name), at_once=1)
    assert not roll.snapshots and not roll.without
    with pytest.raises(CheckpointRefused, match="aborted"):
        book.uncut(name)


@pytest.mark.parametrize("step", ["hold", "snapshot", "release"])
async def test_a_cancelled_each_leaves_no_hold_and_no_cut_without_its_id(step, scene, book, monkeypatch):
    (agent,), name, client = (
        begun(scene, 1),
        scene.checkpoint().name,
        AsyncRollbook.from_dir(scene.cluster.dir),
    )
    real, reached = getattr(Roll, step, None), asyncio.Event()

    async def stall(*arguments, **options):
        if real:
            await real(*arguments, **options)
        reached.set()
        await asyncio.Event().wait()

    monkeypatch.setattr(Roll, step, stall, raising=False)
    async with client.rolling(name) as roll:
        each = asyncio.create_task(roll.each(stall if step == "snapshot" else str.upper))
        await asyncio.wait_for(reached.wait(), PATIENCE_S)
        each.cancel()
        await asyncio.wait([each], timeout=PATIENCE_S)
        assert each.cancelled() and not any(each.held for each in await client.uncut(name))
        roll.without += await roll.uncut()
    listed = {each.rollout: each.rollout.upper() for each in book.checkpoint_rollouts(name)}
    assert book.get_checkpoint(name).snapshots == listed
    assert (agent.rollout in listed) == (step == "release")


@pytest.mark.parametrize("arrives", [True, False])
@pytest.mark.parametrize("again", [True, False])
def test_a_release_with_no_answer_is_repeated_or_given_up(arrives, again, scene, book, monkeypatch):
    (agent,), name, real = begun(scene, 1), scene.checkpoint().name, AsyncRollbook.release
    ids = iter([b"first", b"second"])

    async def lost(*arguments, **options):
        if arrives:
            await real(*arguments, **options)
        raise Unavailable("No worker answered.")

    with book.rolling(name) as roll:
        with monkeypatch.context() as patch, pytest.raises(Unavailable):
            patch.setattr(AsyncRollbook, "release", lost)
            roll.each(lambda _: next(ids))
        assert roll.without == list(roll.failures) == [agent.rollout]
        if again:
            roll.each(lambda _: next(ids))
        else:
            roll.without = roll.uncut()
    assert book.get_checkpoint(name).snapshots == ({agent.rollout: "first"} if again else {})
    assert [each.rollout for each in book.checkpoint_rollouts(name)] == [agent.rollout] * again


@pytest.mark.parametrize(
    "error",
    [SystemExit(1), KeyboardInterrupt(), concurrent.futures.CancelledError(), asyncio.CancelledError()],
)
def test_a_snapshot_that_exits_or_is_cancelled_is_a_failed_try(error, scene, book):
    (agent,), errors = begun(scene, 1), [error]

    def snapshot(_):
        if errors:
            raise errors.pop()
        return np.int64(7)

    with book.rolling(scene.checkpoint().name) as roll:
        roll.each(snapshot)
    assert roll.snapshots == {agent.rollout: "7"}


def test_a_coroutine_that_exits_aborts_the_roll(scene, book):
    _, name = begun(scene, 2), scene.checkpoint().name

    async def snapshot(_):
        sys.exit(3)

    with pytest.raises(SystemExit), book.rolling(name) as roll:
        roll.each(snapshot)
    assert book.get_checkpoint(name).state == "aborted"


def test_an_interrupted_each_waits_for_its_snapshots(scene, book):
    _, name, interrupted, over = begun(scene, 1), scene.checkpoint().name, threading.Event(), []

    def interrupt(*_):
        interrupted.set()
        raise KeyboardInterrupt

    def snapshot(rollout):
        signal.pthread_kill(threading.main_thread().ident, signal.SIGUSR2)
        interrupted.wait(PATIENCE_S)
        time.sleep(0.5)
        over.append(rollout)

    before = signal.signal(signal.SIGUSR2, interrupt)
    try:
        with pytest.raises(KeyboardInterrupt), book.rolling(name) as roll:
            roll.each(snapshot)
    finally:
        signal.signal(signal.SIGUSR2, before)
    assert over and book.get_checkpoint(name).state == "aborted"


async def test_a_second_cancellation_leaves_no_snapshot_running(scene, book):
    _, began, over = begun(scene, 1), threading.Event(), threading.Event()

    def snapshot(_):
        began.set()
        time.sleep(0.5)
        over.set()

    async with AsyncRollbook.from_dir(scene.cluster.dir).rolling(scene.checkpoint().name) as roll:
        each = asyncio.create_task(roll.each(snapshot))
        assert await asyncio.to_thread(began.wait, PATIENCE_S)
        async with asyncio.timeout(PATIENCE_S):
            while each.cancel():
                await asyncio.sleep(0.01)
        assert over.is_set()
        roll.without += await roll.uncut()


def test_a_roll_can_be_taken_after_the_main_thread_has_ended(scene, book):
    (agent,), name = begun(scene, 1), scene.checkpoint().name
    script = f"""
import threading, rollbook
def train():
    threading.main_thread().join()
    found = rollbook.Rollbook.from_dir({str(scene.cluster.dir)!r})
    book = rollbook.Rollbook(found.urls[0].replace("127.0.0.1", "localhost"), found._cluster.token)
    with book.rolling({name!r}) as roll:
        roll.each(str.upper)
threading.Thread(target=train).start()
"""
    assert subprocess.run([sys.executable, "-c", script], capture_output=True, timeout=60).stderr == b""
    assert book.get_checkpoint(name).snapshots == {agent.rollout: agent.rollout.upper()}


@pytest.mark.parametrize(
    "options", [{"at_once": 0}, {"over_s": -1}, {"over_s": 600}, {"snapshot": "a script"}]
)
async def test_options_that_could_never_work_are_refused_before_any_request(options):
    roll = AsyncRollbook("http://127.0.0.1:1", "x" * 16).rolling("step-1")
    with pytest.raises((ValueError, TypeError), match=r"at_once|over_s|limit_s|function"):
        await roll.each(**{"snapshot": str, **options})


@pytest.mark.parametrize(
    ("taken", "kept"),
    [
        (("disk", Path("/m")), '["disk","/m"]'),
        ({"disk": 1}, '{"disk":1}'),
        (1.5, "1.5"),
        (range(2), "range(0, 2)"),
    ],
)
def test_whatever_a_snapshot_returns_is_kept_as_a_string(scene, book, taken, kept):
    (agent,) = begun(scene, 1)
    with book.rolling(scene.checkpoint().name) as roll:
        roll.each(lambda _: taken)
    assert roll.committed.snapshots[agent.rollout] == kept


def test_without_may_be_an_iterator(scene, book):
    (kept, lost), checkpoint = begun(scene, 2), scene.checkpoint()
    with book.rolling(checkpoint.name) as roll:
        roll.each(str.upper)
        roll.without = iter([lost.rollout])
    assert list(checkpoint.rollouts()) == [kept.rollout]


@pytest.mark.parametrize("joins", [True, False])
def test_of_two_overlapping_snapshots_only_that_of_the_cut_is_kept(scene, book, joins):
    (agent,), name = begun(scene, 1), scene.checkpoint().name
    began, go_on = threading.Event(), threading.Event()

    def slow(_):
        began.set()
        go_on.wait(PATIENCE_S)
        return "slow"

    def quick():
        roll.each(lambda _: "quick", only=agent.rollout.__eq__)

    with book.rolling(name) as roll, concurrent.futures.ThreadPoolExecutor() as pool:
        other = book.join(name) if joins else roll
        first = pool.submit(other.each, slow, only=agent.rollout.__eq__)
        assert began.wait(PATIENCE_S)
        concurrent.futures.wait([second := pool.submit(quick)], PATIENCE_S if joins else 1)
        go_on.set()
        first.result(), second.result()
        roll.snapshots.update(other.snapshots)
        roll.without += other.without + roll.uncut()
    assert roll.committed.snapshots == {agent.rollout: "quick" if joins else "slow"}


def test_explain_speaks_of_the_rollouts_own_cut(scene, book):
    (agent,), checkpoint = begun(scene, 1), scene.checkpoint()
    with book.rolling(checkpoint.name) as roll:
        outside, delivered, first = scene.agent().turn(), agent.turn(), agent.generating()
        holds = roll.hold([agent.rollout])
        agent.let_generate()
        second = agent.send(seed=1)
        scene.cluster.wait_for_calls("held", 2)
        roll.release(holds)
        calls = [delivered, first.answer().id, second.answer().id, agent.turn(seed=2), outside]
    verdicts = [book.explain(call, checkpoint=checkpoint.name).checkpoint for call in calls]
    assert [each.reason for each in verdicts] == [
        "delivered",
        "held",
        "carried",
        "after_close",
        "after_close",
    ]
    assert [each.holds for each in verdicts] == [call in checkpoint.kinds() for call in calls]
    assert all("rollout" in each.why and "gate" not in each.why for each in verdicts)


def command(scene, *arguments, status=0):
    done = subprocess.run([ROLLBOOK, *arguments, "--dir", scene.cluster.dir], capture_output=True, text=True)
    assert done.returncode == status, done.stderr
    return done.stdout


def test_the_roll_command_runs_a_script_for_each_rollout(scene, book, tmp_path):
    (good, bad), name = begun(scene, 2), scene.checkpoint().name
    command(scene, "checkpoint", "roll", name, "--snapshot", "false", status=1)
    assert book.get_checkpoint(name).state == "aborted"
    script = f'echo working; echo "snap-$1"; test "$1" != {bad.rollout}'
    printed = command(scene, "checkpoint", "roll", name, "--snapshot", script, "--first", "echo [7]")
    assert "committed" in printed and "1 cut" in printed and book.get_checkpoint(name).metadata == [7]
    (line,) = command(scene, "checkpoint", "rollouts", name, "--snapshots").splitlines()
    assert line.split("\t")[::3] == [good.rollout, f"snap-{good.rollout}"]
    book.save(name, tmp_path)
    listed = subprocess.check_output([ROLLBOOK, "archive", "list", tmp_path], text=True)
    assert listed.split()[-2:] == ["rolling", "1"]


def test_the_commands_for_single_steps(scene, book):
    (agent,), name = begun(scene, 1), scene.checkpoint().name
    command(scene, "checkpoint", "open", name)
    token = command(scene, "checkpoint", "hold", name, agent.rollout).strip()
    assert command(scene, "checkpoint", "uncut", name) == f"{agent.rollout}\theld\n"
    status = [ROLLBOOK, "status", "--dir", scene.cluster.dir]
    shown = f"rolling  {name}: 0 cut, 0 ended, 1 uncut (1 held)"
    until(lambda: shown in subprocess.run(status, capture_output=True, text=True).stdout, "its progress")
    until(lambda: total(scrape(scene.cluster), "rollbook_cluster_roll_rollouts", state="held") == 1, "it")
    assert json.loads(command(scene, "checkpoint", "commit", name, "--json", status=3))["reason"] == "uncut"
    command(scene, "checkpoint", "release", name, agent.rollout, str(int(token) + 1), status=3)
    assert command(scene, "checkpoint", "release", name, agent.rollout, token) == "cut\n"
    command(scene, "checkpoint", "hold", name, agent.rollout, status=3)
    command(scene, "checkpoint", "commit", name)
