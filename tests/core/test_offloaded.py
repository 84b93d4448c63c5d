"""What happens to a rollout offloaded without its coming back into memory."""

import pytest

from rollbook.core import commands, facts
from rollbook.core.lineage import Fingerprint, HistoryDigest, step
from rollbook.core.request import CallRequest
from rollbook.core.shard.state.rollout import Rollout
from rollbook.core.shard.storage import branch_pool, upkeep
from rollbook.core.tally import Tally
from tests.core.story import Story


def finished(calls):
    story = Story()
    for _ in range(calls):
        story.call("r")
    story.finish("r")
    return story


def calls_in(story, scope):
    return len(story.ask(commands.ListCalls(scope, None, with_data=False)).items)


def look_again(story, rollout, moves=None):
    story.decide(lambda decision: upkeep.offload(decision, [rollout], story.epoch, moves))


@pytest.mark.parametrize("then", ["nothing", "moved", "revived"])
def test_deleting_one_writes_little_and_spares_the_checkpoint_that_has_it(then):
    story = finished(100)
    before = story.checkpoint()
    story.offload()
    written = story.written
    story.ask(commands.Delete("r", story.epoch, decided=story.epoch))
    assert story.written - written < 300
    if then == "moved":
        look_again(story, "r", moves={})
    if then == "revived":
        story.decide(lambda decision: decision.revive("r"))
    after = story.checkpoint()
    assert (calls_in(story, before), calls_in(story, after), calls_in(story, None)) == (100, 0, 0)
    assert story.ask(commands.FindSeal(after)).tally == Tally()
    assert story.ask(commands.ListBlocks(after, before.epoch)).changed == {0: True}
    story.restore(before)
    assert calls_in(story, None) == 100


def test_deleting_one_that_no_checkpoint_has_frees_it_at_once():
    story = finished(100)
    story.offload()
    story.ask(commands.Delete("r", story.epoch, decided=story.epoch))
    assert story.book.summary.live_bytes == story.book.summary.tombstone_bytes < 5 * 100


def test_one_deleted_in_a_pause_is_kept_for_the_seal_that_is_still_to_come():
    story = finished(3)
    story.offload()
    story.ask(commands.Delete("r", story.epoch + 1, decided=story.epoch))
    story.offload()
    assert [calls_in(story, story.checkpoint()) for _ in range(2)] == [3, 0]


def test_an_id_that_was_only_abandoned_is_forgotten_like_a_deleted_one(monkeypatch):
    monkeypatch.setattr(upkeep, "TOMBSTONE_ROLLOUTS", 2)
    story = Story()
    story.ask(commands.Declare("idle", story.epoch, abandon=True, request_id="x"))
    story.offload()
    for other in ("a", "b"):
        look_again(story, "idle")
        assert story.decide(lambda decision: decision.book.find("idle")).obeyed == ("x",)
        story.call(other)
    look_again(story, "idle")
    assert not story.book.disk_index.locator("idle")


def test_an_ended_rollout_is_imported_straight_to_the_disk_index():
    old, new = finished(5), Story()
    old.call("live")
    new.load(old)
    (scope,) = new.checkpoints
    assert list(new.book.rollouts) == ["live"]
    assert new.ask(commands.FindSeal(scope)).tally == old.book.present.tally(scope.epoch)
    new.restore(scope)
    assert calls_in(new, None) == 6
    assert [ended.rollout for _, ended in new.ask(commands.ListEndings(0, lazy=False)).items] == ["r"]


def ask_after(story, rollout, reply):
    """The refusal's code, if a request that quotes this reply gets one."""
    fingerprint = Fingerprint(
        b"next", reply and HistoryDigest(reply.encode(), b"", b""), step("assistant", b"1234")
    )
    answer = story.ask(
        commands.Arrive(f"call-{story.position}", CallRequest(rollout, fingerprint), story.epoch)
    )
    return getattr(answer, "code", None)


def last_reply(story, rollout):
    return story.ask(commands.ListCalls(None, rollout, with_data=False)).items[-1].id


def release(story, scope):
    story.decide(lambda decision: decision.add(facts.Released(scope.timeline, scope.epoch)))


def test_a_deleted_rollout_leaves_a_tombstone_that_follows_the_timelines():
    story = Story()
    before = story.checkpoint()
    story.call("r")
    reply = last_reply(story, "r")
    story.finish("r")
    story.ask(commands.Delete("r", story.epoch, decided=story.epoch))
    after = story.checkpoint()
    story.offload()
    assert not (story.book.rollouts or story.book.disk_index.locator("r") or story.book.summary.blocks)
    assert ask_after(story, "r", reply) == ask_after(story, "r", None) == "rollout_ended"
    story.restore(before)
    assert (ask_after(story, "r", reply), ask_after(story, "r", None)) == ("discarded_history", None)
    assert ask_after(story, "r", reply) == "discarded_history"
    story.restore(after)
    assert ask_after(story, "r", None) == "rollout_ended"


@pytest.mark.parametrize(("most", "most_bytes"), [(5, 10**6), (10**6, 5 * 40)])
def test_tombstones_are_copied_forward_in_steps_of_bounded_number_and_size(most, most_bytes):
    story, names = Story(), [f"r{n:02}" for n in range(70)]
    for name in names:
        for _ in range(10):
            story.call(name)
        story.finish(name)
        story.ask(commands.Delete(name, story.epoch, decided=story.epoch))
    story.offload()
    steps, after = [], ""

    def copy(decision):
        last = upkeep.rebury(decision, after, most, most_bytes, since=7)
        steps.append([tombstone.rollout for tombstone in decision.facts[0].tombstones])
        return last

    while after is not None:
        assert story.book.summary.tombstones_from != 7
        after = story.decide(copy)
    assert steps == [names[at : at + 5] for at in range(0, 75, 5)]
    assert story.book.summary.tombstones_from == 7


def test_a_discarded_reply_is_known_after_every_earlier_checkpoint_has_gone():
    story = Story()
    scope = story.checkpoint()
    story.call("r")
    reply = last_reply(story, "r")
    story.restore(scope)
    release(story, scope)
    story.offload()
    assert story.book.summary.live_bytes == story.book.summary.tombstone_bytes < 32
    assert ask_after(story, "r", reply) == "discarded_history"
    assert story.ask(commands.ReadAncestry("r", reply)).code == "discarded_history"
    assert ask_after(story, "r", "a reply in its prompt") is None


def test_a_rollout_with_no_snapshot_is_reported_from_the_disk_index_after_any_saved_cursor():
    story = Story()
    for rollout in ("live", "failed", "other"):
        story.call(rollout)
    story.ask(commands.Exclude(story.epoch, ["failed", "unknown"]))
    story.offload()
    scope = story.checkpoint()
    story.finish("other")
    cursor = story.ask(commands.ListEndings(0, lazy=False)).next
    story.offload()
    story.restore(scope)
    for rollout in ("failed", "unknown"):
        look_again(story, rollout)
    endings = story.ask(commands.ListEndings(cursor, lazy=False)).items
    assert [(ended.rollout, ended.ending) for _, ended in endings] == [
        ("failed", "cancelled"),
        ("unknown", "cancelled"),
    ]
    assert story.listed(scope) == ["live", "other"]


def test_large_endings_are_each_read_about_once():
    story, names = Story(), [f"r{n}" for n in range(30)]
    for name in names:
        story.ask(commands.Declare(name, 1, ending="finished", metadata=b"1" * 10**6))
    story.offload()
    start, cursor, listed = 0, (0, 0), 0
    while start < len(names):
        start = story.ask(commands.ListEndings(start, lazy=False)).next
    while cursor:
        page = story.ask(commands.ListOutlines(None, cursor, names))
        cursor, listed = page.cursor, listed + len(page.items)
    assert (listed, story.reads) == (len(names), len(names))


def test_reading_a_loaded_checkpoint_does_not_hide_a_deletion_from_its_restore():
    story = finished(1)
    story.ask(commands.Delete("r", story.epoch))
    own = story.checkpoint()
    story.ask(commands.Freeze(loaded := commands.Scope(-1, own.epoch)))
    assert calls_in(story, loaded) == 0
    story.decide(lambda decision: decision.add(facts.Restored(2, story.epoch, -1, own.epoch, own.timeline)))
    assert ask_after(story, "r", None) == "rollout_ended"


def test_a_load_does_not_hide_from_a_save_that_a_block_lost_its_rollouts():
    story = finished(2)
    saved = story.checkpoint()
    story.offload()
    story.ask(commands.Delete("r", story.epoch, decided=story.epoch))
    after = story.checkpoint()
    story.decide(lambda decision: decision.add(facts.Released(saved.timeline, saved.epoch)))
    look_again(story, "r")
    assert story.ask(commands.ListBlocks(after, saved.epoch)).changed == {}
    story.decide(lambda decision: decision.add(facts.Imported(-1, [facts.SavedRollout("s", None, [])])))
    assert story.ask(commands.ListBlocks(after, saved.epoch)).changed == {0: True}


def test_a_long_rollout_does_not_grow_with_the_timelines_whose_checkpoints_are_kept(monkeypatch):
    monkeypatch.setattr(branch_pool, "LONG_CALLS", 50)
    story = Story()
    for _ in range(100):
        story.call("r")
    for _ in range(10):
        story.restore(story.checkpoint())
        story.call("r")
    story.finish("r")
    story.offload()
    assert story.book.locator("r").calls < 3 * 100 + 4 * 10
    assert [calls_in(story, scope) for scope in story.checkpoints] == [*range(100, 110)]
    story.restore([*story.checkpoints][4])
    story.call("r")
    story.offload()
    assert calls_in(story, None) == 105
    assert story.decide(lambda _: len(story.book.discarded("r"))) == 6


def test_a_long_rollout_does_not_grow_with_the_restores_that_it_lives_through(monkeypatch):
    monkeypatch.setattr(branch_pool, "LONG_CALLS", 50)
    story = Story()
    for _ in range(100):
        story.call("r")
    first = story.checkpoint()
    for restores in range(20):
        story.restore(first)
        story.call("r")
        if restores == 9:
            middle = story.checkpoint()
    story.finish("r")
    story.offload()
    assert story.book.locator("r").calls == 100 + 101 + 101 + 18
    assert [calls_in(story, scope) for scope in (first, middle, None)] == [100, 101, 101]
    assert story.decide(lambda _: len(story.book.discarded("r"))) == 19
    story.restore(middle)
    assert calls_in(story, None) == 101


def test_a_reader_of_endings_looks_only_at_rollouts_that_have_changed_or_ended_since(monkeypatch):
    story, looked, places = Story(), set(), Rollout.places
    for number in range(50):
        story.call(f"r{number}")
    story.finish("r1")
    cursor = story.ask(commands.ListEndings(0, lazy=False)).next
    story.finish("r2")
    story.call("r3")
    monkeypatch.setattr(Rollout, "places", lambda self: looked.add(self.id) or places(self))
    endings = story.ask(commands.ListEndings(cursor, lazy=False)).items
    assert [ended.rollout for _, ended in endings] == ["r2"] and looked == {"r2", "r3"}
