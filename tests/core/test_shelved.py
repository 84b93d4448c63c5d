"""What happens to a rollout on the shelf without its coming back into memory."""

import pytest

from rollbook.core import commands
from rollbook.core.shard import upkeep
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
    story.decide(lambda decision: upkeep.shelve(decision, [rollout], story.epoch, moves))


@pytest.mark.parametrize("then", ["nothing", "moved", "revived"])
def test_deleting_one_writes_little_and_spares_the_checkpoint_that_has_it(then):
    story = finished(100)
    before = story.checkpoint()
    story.shelve()
    written = story.written
    story.ask(commands.Delete("r", story.epoch, decided=story.epoch))
    assert story.written - written < 300
    if then == "moved":
        look_again(story, "r", moves={})
    if then == "revived":
        story.decide(lambda decision: decision.revive("r"))
    after = story.checkpoint()
    assert (calls_in(story, before), calls_in(story, after), calls_in(story, None)) == (100, 0, 0)
    assert story.ask(commands.FindCut(after)).tally == Tally()
    assert story.ask(commands.ListBlocks(after, before.epoch)).changed == {0: True}
    story.restore(before)
    assert calls_in(story, None) == 100


def test_deleting_one_that_no_checkpoint_has_frees_it_at_once():
    story = finished(100)
    story.shelve()
    story.ask(commands.Delete("r", story.epoch, decided=story.epoch))
    assert story.book.summary.live_bytes < 300


def test_one_deleted_in_a_pause_is_kept_for_the_seal_that_is_still_to_come():
    story = finished(3)
    story.shelve()
    story.ask(commands.Delete("r", story.epoch + 1, decided=story.epoch))
    story.shelve()
    assert [calls_in(story, story.checkpoint()) for _ in range(2)] == [3, 0]


def test_an_id_that_was_only_abandoned_is_forgotten_like_a_deleted_one(monkeypatch):
    monkeypatch.setattr(upkeep, "TOMBSTONE_ROLLOUTS", 2)
    story = Story()
    story.ask(commands.Declare("idle", story.epoch, abandon=True, request_id="x"))
    story.shelve()
    for other in ("a", "b"):
        look_again(story, "idle")
        assert story.decide(lambda decision: decision.book.find("idle")).obeyed == ("x",)
        story.call(other)
    look_again(story, "idle")
    assert not story.book.shelf.card("idle")


def test_an_ended_rollout_is_imported_straight_to_the_shelf():
    old, new = finished(5), Story()
    old.call("live")
    new.load(old)
    (scope,) = new.checkpoints
    assert list(new.book.rollouts) == ["live"]
    assert new.ask(commands.FindCut(scope)).tally == old.book.present.tally(scope.epoch)
    new.restore(scope)
    assert calls_in(new, None) == 6
    assert [ended.rollout for _, ended in new.ask(commands.ListEndings(0, lazy=False)).items] == ["r"]
