"""Which call may save a generation's tokens, and which gets them."""

import pytest

from rollbook.core import commands, limits
from rollbook.core.call import TAKEN, UNSENT, Stamp
from rollbook.core.commands import Done
from tests.core.shard import Run


class Shard(Run):
    def save(self, call, index=0, *, draw=1, epoch=None, data=None):
        data = data or f"{call}{draw}{index}".encode()
        return self.ask(commands.SaveTokens("r", call, epoch or self.epoch, draw, index, data)) == Done()

    def taken_up(self, call):
        return [self.records[each] for each in self.ask(commands.TakeUpTokens("r", call)).stored]

    def lose(self, call, **more):
        self.ask(commands.Settle("r", call, UNSENT, "client_left", **more))

    def given(self, call, **more):
        return self.taken_up(call) if self.arrive(call, "q", **more).inherits else []


@pytest.fixture
def shard():
    shard = Shard("direct")
    shard.arrive("a", "q")
    assert shard.save("a")
    return shard


def test_one_request_has_them_at_a_time_and_none_counts_a_restart(shard):
    assert shard.given("early") == []
    shard.lose("a")
    assert not shard.arrive("other", "other").inherits
    assert (shard.given("b"), shard.given("c"), shard.arrive("b", "q").draws) == ([b"a10"], [], 0)
    assert not shard.save("a", 1) and shard.save("b", 1, draw=0)
    shard.lose("b")
    assert shard.given("d") == [b"a10", b"b01"]


def test_a_late_copy_of_a_save_changes_nothing(shard):
    assert shard.save("a", 1) and shard.save("a", 1) and shard.save("a") and not shard.save("a", 3)
    assert shard.taken_up("a") == [b"a10", b"a11"]
    assert shard.save("a", draw=2) and shard.save("a") and not shard.save("a", 1)
    assert shard.taken_up("a") == [b"a20"]


def test_an_orphan_saves_for_its_adopter_until_that_goes_on_by_itself(shard):
    shard.lose("a", orphaned="pause")
    assert shard.save("a", 1) and shard.arrive("b", "q").adopts and shard.save("a", 2)
    assert (shard.given("c"), shard.taken_up("b")) == ([], [b"a10", b"a11", b"a12"])
    assert not shard.save("a", 3)


@pytest.mark.parametrize("how", ["reply", "abandon"])
def test_spent_tokens_go_to_nobody_and_take_no_room(shard, how):
    if how == "reply":
        shard.record("a", Stamp(1))
    shard.lose("a")
    if how == "abandon":
        shard.declare(abandon=True)
    assert shard.given("b") == []
    assert (
        shard.book.summary.live_bytes == shard.follower.summary.live_bytes == len(b"row") * (how == "reply")
    )


def test_a_checkpoint_keeps_them_as_they_were_at_its_close(shard):
    shard.save("a", 1, epoch=2)
    scope = shard.seal()
    shard.record("a", Stamp(2))
    shard.settle("a", TAKEN)
    for call in "bc":
        shard.restore(scope)
        assert shard.given(call) == [b"a10"]


def test_a_checkpoint_that_owes_the_reply_has_none(shard):
    shard.record("a", Stamp(1, held=True))
    shard.settle("a", TAKEN)
    shard.round_trip()
    assert isinstance(shard.arrive("b", "q"), commands.Replay) and shard.given("c") == []


def test_past_the_limit_those_so_far_are_kept(shard):
    assert not shard.save("a", 1, data=bytes(limits.SAVED_TOKEN_BYTES))
    assert shard.taken_up("a") == [b"a10"]
