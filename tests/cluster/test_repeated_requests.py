"""A repeated request never drops or changes what its first try carried, and never acts twice."""

import asyncio
import contextlib
import os
import subprocess
import sys
from functools import partial
from pathlib import Path
from unittest.mock import AsyncMock

import pytest
from typer.testing import CliRunner

from rollbook import CheckpointRefused, RequestRejected, Rollbook, TimelineEnded, Unavailable
from rollbook.cli.main import app
from rollbook.cli.unanswered import UnansweredFiles
from rollbook.client.encoding import encode
from rollbook.client.transport import Transport
from tests.cluster.support import begun
from tests.support.http import bearer, fetch
from tests.support.upstream import running_upstream

FATES = pytest.mark.parametrize("arrives", [True, False], ids=["its answer is lost", "it comes late"])


@pytest.fixture
def book(scene):
    return Rollbook.from_dir(scene.cluster.dir)


@pytest.fixture
def other(scene):
    return Rollbook.from_dir(scene.cluster.dir)


@pytest.fixture
def unanswered(monkeypatch):
    """Runs `ask`, whose changes at that path get no answer. Returns what delivers a copy of the first."""
    real = Transport.request

    def unanswered(ask, part, arrives=False):
        copies = []

        async def request(self, method, path, *rest, **options):
            headers = bearer(self._cluster.token) | {"Rollbook-After": self.heard.serial}

            if method == "GET" or part not in path:
                return await real(self, method, path, *rest, **options)
            body = encode(rest[0]) if rest and rest[0] is not None else None
            copies.append(partial(fetch, method, self._cluster.urls[0] + path, body, headers))
            if arrives:
                await asyncio.gather(real(self, method, path, *rest, **options), return_exceptions=True)
            raise Unavailable("No answer came.")

        with monkeypatch.context() as patch, pytest.raises(Unavailable):
            patch.setattr(Transport, "request", request)
            ask()
        return copies[0]

    return unanswered


def command(scene, *words):
    result = CliRunner().invoke(app, [*words, "--dir", str(scene.cluster.dir), "--timeout", "60"])
    if result.exit_code == 4:
        raise Unavailable(result.output)
    assert result.exit_code == 0, result.output


@pytest.fixture(params=["weights", "the weights command", "engines", "rack"])
def setting(request, scene, other):
    """A function that changes it to the first or second value, and one that says which it has."""
    if request.param == "engines":
        with running_upstream() as second:
            lists = [scene.upstream.url], [scene.upstream.url, second.url]
            yield (lambda book, n: book.set_engines(lists[n])), lambda: len(other.engines().upstreams) - 1
            other.set_engines(lists[0])
    elif request.param == "rack":
        yield (lambda book, n: book.add_host("h0", rack=f"r{n}")), lambda: int(other.hosts().hosts[0].rack[1])
        other.add_host("h0", rack="")
    else:

        def by_command(book, n):
            book.set_weights(n) if book is other else command(scene, "engine", "weights", str(n))

        change = Rollbook.set_weights if request.param == "weights" else by_command
        yield change, lambda: int(scene.cluster.get("/v1/weights").ok()["version"])


@FATES
@pytest.mark.parametrize("repeats", [True, False])
def test_a_first_try_undoes_no_later_setting(setting, book, unanswered, arrives, repeats):
    change, value = setting
    deliver = unanswered(lambda: change(book, 0), "/v1/", arrives)
    if repeats:
        change(book, 0)
    change(book, 1)
    deliver()
    assert value() == 1
    change(book, 0)  # That is no repeat.
    assert value() == 0


def test_a_repeat_undoes_no_later_setting(setting, book, other, unanswered):
    change, value = setting
    unanswered(lambda: change(book, 0), "/v1/", arrives=True)
    change(other, 1)
    change(book, 0)
    assert value() == 1


def test_a_change_that_was_given_up_is_not_made_by_a_later_one(scene, book, unanswered):
    unanswered(lambda: book.set_weights(1, served_as="given-up"), "/v1/")
    unanswered(lambda: book.quarantine_host("h0"), "/v1/")
    book.set_weights(2)
    book.add_host("h0")
    assert scene.cluster.get("/v1/weights").ok() == {"version": "2"}
    assert not scene.cluster.status()["quarantined"]


def test_a_setting_is_made_after_two_unanswered_changes(book, unanswered):
    for version in 1, 2:
        unanswered(lambda version=version: book.set_weights(version), "/v1/", arrives=True)
    assert book.set_weights(2) == "2"


@FATES
def test_a_repeated_abandon_spares_a_later_call(scene, book, unanswered, arrives):
    (agent,) = begun(scene, 1)
    steps = [unanswered(lambda: book.abandon(agent.rollout), "/abandon"), lambda: book.abandon(agent.rollout)]
    steps.pop(not arrives)()
    later = agent.generating()
    steps.pop()()
    agent.let_generate()
    assert later.answer().status == 200


@FATES
@pytest.mark.parametrize("batch", [True, False])
def test_a_deletion_that_was_refused_on_its_repeat_deletes_nothing(scene, book, unanswered, arrives, batch):
    (agent,) = begun(scene, 1)

    def delete():
        try:
            return (
                book.delete_rollouts([agent.rollout])[0].reason
                if batch
                else book.delete_rollout(agent.rollout)
            )
        except RequestRejected as error:
            return error.code

    deliver = unanswered(delete, "/v1/rollouts/", arrives)
    if not arrives:
        assert delete() == "rollout_live"
    book.cancel(agent.rollout)
    deliver()
    assert agent.rows()
    assert delete() is None
    assert agent.rollout not in {each.rollout for each in book.endings()}


@pytest.mark.parametrize("verb", ["abort", "delete_checkpoint", "delete_checkpoints"])
def test_a_repeat_spares_the_next_attempt_of_the_name(scene, book, unanswered, verb):
    checkpoint = scene.checkpoint()
    begin = checkpoint.prepare if verb == "abort" else checkpoint.take

    def ask():
        with contextlib.suppress(CheckpointRefused, RequestRejected):
            getattr(book, verb)([checkpoint.name] if verb.endswith("s") else checkpoint.name)

    begin()
    unanswered(ask, "/v1/checkpoints/", arrives=True)
    begin()
    before = checkpoint.show()
    ask()
    assert checkpoint.show() == before


@pytest.mark.parametrize("named", [(), ("metadata",), ("snapshots",), ("without",)])
@pytest.mark.parametrize("meanwhile", ["nothing", "the block is refused"])
def test_a_repeated_commit_has_all_that_the_first_had(scene, book, unanswered, named, meanwhile):
    (kept, lost), checkpoint, rolls = begun(scene, 2), scene.checkpoint(), []

    def block():
        with book.rolling(checkpoint.name, metadata={"step": 1}) as roll:
            rolls.append(roll)
            roll.each(str.upper)
            roll.without.append(lost.rollout)

    unanswered(block, "/commit")
    if meanwhile != "nothing":
        with pytest.raises(CheckpointRefused, match="busy"):
            block()
    if "metadata" not in named:
        rolls[0].metadata["step"] = 2
    done = book.commit(checkpoint.name, **{name: getattr(rolls[0], name) for name in named})
    assert (done.metadata, done.snapshots[kept.rollout]) == ({"step": 1}, kept.rollout.upper())
    assert list(checkpoint.rollouts()) == [kept.rollout]


def test_a_commit_keeps_its_metadata_through_a_repeat_that_finds_rollouts_uncut(scene, book, unanswered):
    begun(scene, 1)
    name = book.open(scene.checkpoint().name).name
    unanswered(lambda: book.commit(name, metadata="first"), "/commit")
    with pytest.raises(CheckpointRefused, match="neither cut"):
        book.commit(name)
    assert book.commit(name, without=[each.rollout for each in book.uncut(name)]).metadata == "first"


def test_the_commit_command_has_what_an_unanswered_roll_command_had(scene, book, unanswered):
    (agent,), name = begun(scene, 1), scene.checkpoint().name
    options = "--first", "echo [7]", "--snapshot", 'echo "snap-$1"'
    unanswered(lambda: command(scene, "checkpoint", "roll", name, *options), "/commit")
    command(scene, "checkpoint", "commit", name)
    found = book.get_checkpoint(name)
    assert (found.metadata, found.snapshots[agent.rollout]) == ([7], f"snap-{agent.rollout}")


def test_a_commands_commit_stays_on_disk_until_its_repeat_has_an_answer(scene, book, unanswered, monkeypatch):
    name, real, seen = book.prepare(scene.checkpoint().name).name, Transport.request, set()
    unanswered(lambda: command(scene, "checkpoint", "commit", name, "--metadata", "7"), "/commit")

    def kept():
        return len(list(Path(os.environ["XDG_STATE_HOME"]).rglob("*.json")))

    def request(*arguments, **options):
        seen.add(kept())
        return real(*arguments, **options)

    monkeypatch.setattr(Transport, "request", request)
    command(scene, "checkpoint", "commit", name)
    assert (seen, kept()) == ({1}, 0)


@pytest.mark.parametrize("bare", [True, False])
def test_a_commands_commit_that_found_no_attempt_joins_no_later_one(scene, book, monkeypatch, bare):
    (agent,), name = begun(scene, 1), scene.checkpoint().name
    with monkeypatch.context() as patch, pytest.raises(Unavailable):
        patch.setattr(Transport, "request", AsyncMock(side_effect=Unavailable("No answer came.")))
        command(scene, "checkpoint", "commit", name, "--without", agent.rollout)
    epoch = book.prepare(name).epoch
    if bare:
        with pytest.raises(AssertionError, match="never sent"):
            command(scene, "checkpoint", "commit", name)
    command(scene, "checkpoint", "commit", name, "--epoch", str(epoch), "--metadata", "7")
    assert book.get_checkpoint(name).counts.without == 0


def test_no_refused_repeat_forgets_a_commit_that_was_never_sent(scene, book, monkeypatch):
    (agent,), name = begun(scene, 1), book.open(scene.checkpoint().name).name
    commit = partial(command, scene, "checkpoint", "commit", name)
    whole = "--metadata", "7", *(f"--without={each.rollout}" for each in book.uncut(name))
    with monkeypatch.context() as patch, pytest.raises(Unavailable):
        patch.setattr(Transport, "request", AsyncMock(side_effect=Unavailable("No answer came.")))
        commit(*whole)
    for count in 0, 2, 0:
        with pytest.raises(AssertionError, match=r"never sent.*`without`"):
            commit(*whole[:count])
    commit(*whole)
    assert agent.rollout not in {each.rollout for each in book.checkpoint_rollouts(name)}


def test_a_commit_command_has_what_a_killed_one_had(scene, book):
    name = book.open(scene.checkpoint().name).name
    book.release(name, book.hold(name, [each.rollout for each in book.uncut(name)]))
    dying = (
        "import os, rollbook; from rollbook.cli.main import app;"
        "rollbook.AsyncRollbook._step = lambda *_: os.kill(os.getpid(), 9); app()"
    )
    words = "checkpoint", "commit", name, "--metadata", "7", "--dir", scene.cluster.dir
    assert subprocess.run([sys.executable, "-c", dying, *words]).returncode == -9
    command(scene, "checkpoint", "commit", name)
    assert book.get_checkpoint(name).metadata == 7


def test_a_commit_that_is_under_way_is_nothing_to_another_command():
    own, other = UnansweredFiles("one token"), UnansweredFiles("one token")
    with own.sending(own.request("x/commit", "commit", {"metadata": 7})):
        assert not other.about("x/commit")
    assert not other.about("x/commit")


def test_a_bare_commit_from_another_client_cannot_drop_what_a_lost_one_had(scene, book, other, unanswered):
    name = book.prepare(scene.checkpoint().name).name
    late = unanswered(lambda: book.commit(name, metadata=7), "/commit")
    with pytest.raises(RequestRejected, match="epoch_required"):
        other.commit(name)
    assert late().status == 200
    assert other.commit(name).metadata == 7


def test_only_the_machine_that_began_an_attempt_commits_it_by_name_alone(scene, monkeypatch, tmp_path):
    name = scene.checkpoint().name
    command(scene, "checkpoint", "prepare", name)
    with monkeypatch.context() as elsewhere, pytest.raises(AssertionError, match="begun elsewhere"):
        elsewhere.setenv("XDG_STATE_HOME", str(tmp_path))
        command(scene, "checkpoint", "commit", name)
    command(scene, "checkpoint", "commit", name)


@pytest.mark.parametrize("given", ["epoch", "metadata"])
def test_another_client_commits_an_attempt_if_it_gives_its_epoch_or_contents(scene, book, other, given):
    prepared = book.prepare(scene.checkpoint().name)
    assert other.commit(prepared.name, **{given: prepared.epoch}).state == "committed"


def test_deleting_a_checkpoint_that_the_client_took_since_is_no_repeat(scene, book, unanswered):
    name = scene.checkpoint().take().name
    unanswered(lambda: book.delete_checkpoints([name]), "/delete", arrives=True)
    book.commit(book.prepare(name).name)
    assert book.delete_checkpoints([name])[0].state == "deleted"


def test_a_commands_unanswered_beginning_is_nothing_to_later_commands(scene, book, unanswered):
    name = scene.checkpoint().name
    unanswered(lambda: command(scene, "checkpoint", "open", name), "/open", arrives=True)
    with pytest.raises(AssertionError, match="busy"):
        command(scene, "checkpoint", "prepare", scene.checkpoint().name)
    assert book.get_checkpoint(name).state == "rolling"
    command(scene, "checkpoint", "abort", name)
    command(scene, "checkpoint", "open", name)


def test_a_repeated_restore_command_restores_once(scene, book, other, unanswered):
    name, timeline = scene.checkpoint().take().name, book.timeline()
    unanswered(lambda: command(scene, "checkpoint", "restore", name), "/restore", arrives=True)
    command(scene, "checkpoint", "restore", name)
    assert other.timeline() == timeline + 1


@pytest.mark.parametrize("meanwhile", ["a call", "a checkpoint", "a restore"])
def test_a_later_restore_command_never_passes_for_a_repeat(scene, book, other, unanswered, meanwhile):
    (agent,), checkpoint, timeline = begun(scene, 1), scene.checkpoint().take(), book.timeline()
    restore = partial(command, scene, "checkpoint", "restore", checkpoint.name)
    unanswered(restore, "/restore", arrives=True)
    if meanwhile == "a restore":
        timeline = checkpoint.restore().ok()["timeline"] - 1
    else:
        agent.turn() if meanwhile == "a call" else scene.checkpoint().take()
        with pytest.raises(AssertionError, match=f"began timeline {timeline + 1}"):
            restore()
    restore()
    assert other.timeline() == timeline + 2


def test_a_new_attempt_has_nothing_of_an_earlier_ones_commit(scene, book, other, unanswered):
    name = book.prepare(scene.checkpoint().name).name
    unanswered(lambda: book.commit(name, metadata="first"), "/commit")
    other.abort(name)
    book.prepare(name)
    assert book.commit(name).metadata == {}


@FATES
def test_a_beginning_with_other_options_is_no_repeat(scene, book, unanswered, arrives):
    name = scene.checkpoint().name
    deliver = unanswered(lambda: book.prepare(name), "/prepare", arrives)
    assert book.open(name).state == "rolling"
    book.abort(name)
    deliver()
    assert book.get_checkpoint(name).state == "aborted"


def test_a_resume_with_other_arguments_is_no_repeat(scene, book, unanswered):
    name = scene.checkpoint().take().name
    unanswered(book.resume, "/resume", arrives=True)
    with pytest.raises(TimelineEnded):
        book.resume(fresh=True)
    assert book.resume().checkpoint.name == name


def test_a_client_of_a_lost_cluster_restores_once(scene, book, other, unanswered):
    name, timeline = scene.checkpoint().take().name, other.timeline()
    book.enter_timeline(timeline + 5)
    real, sent = Transport.request, []

    async def lose_success(self, method, *rest, **options):
        answer = await real(self, method, *rest, **options)
        if method == "POST" and not sent:
            sent.append(answer)
            raise Unavailable("No answer came.")
        return answer

    with pytest.MonkeyPatch.context() as patch, pytest.raises(Unavailable):
        patch.setattr(Transport, "request", lose_success)
        book.restore(name)
    assert book.restore(name) == timeline + 1


def test_a_repeat_acts_if_its_first_try_was_refused_unheard(scene, book, unanswered):
    checkpoint, timeline = scene.checkpoint(), book.timeline()
    unanswered(lambda: book.restore(checkpoint.name), "/restore", arrives=True)
    assert book.restore(checkpoint.take().name) == timeline + 1


@pytest.mark.parametrize("ids", [{}, {"r": "new"}])
@pytest.mark.parametrize("metadata", [{"rollbook.snapshots": {"r": "old"}, "a": 1}, {"rollbook.metadata": 1}])
def test_metadata_with_the_clients_own_keys_reads_back_as_given(scene, book, metadata, ids):
    done = book.commit(book.prepare(scene.checkpoint().name).name, metadata=metadata, snapshots=ids)
    assert (done.metadata, done.snapshots) == (metadata, ids)
