"""Which new call is told of which lost generations."""

import pytest

from rollbook.core import commands
from rollbook.core.call import UNSENT
from rollbook.core.lineage import Fingerprint
from rollbook.core.request import CallRequest
from tests.core.story import Story


class Shard(Story):
    def order(self, id, *, retry=0, key=None, request=b"equal", epoch=1, **more):
        asked = CallRequest("r", Fingerprint(request, None), key, retry)
        return self.ask(commands.Arrive(id, asked, epoch, **more))

    def lose(self, id, draws, **more):
        self.ask(commands.Settle("r", id, UNSENT, "client_left", draws=draws, **more))


@pytest.fixture
def shard():
    return Shard()


def test_a_try_that_is_still_open_counts_as_one(shard):
    assert [shard.order(id, retry=at).draws for at, id in enumerate("abc")] == [0, 1, 2]
    assert shard.order("c", retry=2).draws == 2


def test_an_open_try_that_came_in_the_same_pause_is_no_restart(shard):
    shard.order("a", epoch=2, in_pause=True)
    assert shard.order("b", retry=1, epoch=2, in_pause=True, after_pause=True).draws == 0


def test_a_try_that_was_generated_ahead_in_the_same_pause_counts(shard):
    shard.order("a", epoch=2, in_pause=True, ahead=True)
    assert shard.order("b", retry=1, epoch=2, in_pause=True, after_pause=True, ahead=True).draws == 1


@pytest.mark.parametrize("draws", [0, 1, 4])
def test_a_try_that_has_ended_counts_as_its_worker_says(shard, draws):
    shard.order("a")
    shard.lose("a", draws)
    shard.offload()
    assert shard.order("other", request=b"other").draws == 0
    assert shard.order("b").draws == draws


def test_a_try_whose_worker_never_heard_of_it_passes_on_what_it_was_given(shard):
    shard.order("a")
    shard.order("b", retry=1)
    for _ in range(2):
        shard.lose("b", None, unheard=True)
    assert shard.order("c", retry=2).draws == 1


def test_equal_samples_get_one_lost_generation_each(shard):
    for id in "abc":
        shard.order(id)
    for id in "abc":
        shard.lose(id, 1)
    assert [shard.order(id).draws for id in "wxyz"] == [1, 1, 1, 0]


def test_another_key_is_another_sample(shard):
    shard.order("a", key=b"a")
    shard.lose("a", 1)
    assert [shard.order("b", key=b"b").draws, shard.order("c", key=b"a").draws] == [0, 1]


def test_a_generation_that_passes_through_several_calls_counts_once(shard):
    shard.order("a")
    shard.lose("a", 1, orphaned="pause")
    shard.order("b", retry=1)
    shard.lose("b", None, unheard=True)
    order = shard.order("c", retry=2)
    assert (order.adopts.call, order.draws) == ("a", 1)


def test_a_checkpoint_that_lacks_a_rollout_keeps_none_of_its_lost_generations(shard):
    """No archive would have them. The second request came by a worker that had not heard of the pause."""
    shard.checkpoint()
    shard.order("a", request=b"first", epoch=2)
    shard.order("b")
    shard.lose("b", 1)
    branch = shard.book.branch("r")
    assert (branch.restored(1).lost, "b" in branch.restored(2).lost) == ({}, True)


def test_a_rollout_keeps_its_first_salt_out_of_memory(shard):
    shard.order("a", salt="first")
    shard.lose("a", 1)
    shard.offload()
    assert shard.order("b", salt="second").salt == "first"
