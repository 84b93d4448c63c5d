"""No request begins a rollout under a retired id, and those that the ledger has go on."""

from functools import partial

import pytest

from rollbook import RequestRejected, Rollbook


@pytest.fixture
def book(scene):
    return Rollbook.from_dir(scene.cluster.dir)


def agent_of(scene, rollout):
    (agent := scene.agent()).rollout = rollout
    return agent


def test_a_retired_id_is_refused_in_every_way_and_after_a_restore(scene, book):
    kept, unknown, longer, beyond = (agent_of(scene, f"closed-{each}") for each in ("10", "11", "111", "20"))
    last = kept.turn()
    before = scene.checkpoint().take()
    assert book.retire("closed-00", "closed-20") == book.retire("closed-00", "closed-15") == "closed-20"
    for _ in range(2):
        assert unknown.ask().status == 410
        for refused in book.start, partial(book.finish, last_call=None):
            with pytest.raises(RequestRejected, match="410 rollout_ended"):
                refused(unknown.rollout)
        assert [each.state for each in book.fork(kept.rollout, at=last, into=[unknown.rollout])] == ["taken"]
        assert [each.state for each in book.rewind({unknown.rollout: 1}, to=before.name)] == ["ended"]
        book.cancel(unknown.rollout)
        assert not list(book.calls(unknown.rollout))
        assert [each.ask().status for each in (kept, longer, beyond)] == [200] * 3
        assert unknown.rollout not in {each.rollout for each in book.endings()}
        book.restore(before.name)


@pytest.mark.parametrize("before", ["wrong-0", "wrong-00", "wrong 20"])
def test_a_range_that_is_not_one_is_refused(book, before):
    with pytest.raises(RequestRejected, match="400"):
        book.retire("wrong-10", before)
