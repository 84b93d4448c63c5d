"""While etcd has one member, nobody acts on a write before the other host's copy has it."""

import asyncio
from random import Random
from unittest.mock import AsyncMock, Mock

import pytest

from rollbook.core.cluster.placement import Placement
from rollbook.core.cluster.run import Run
from rollbook.core.commands import Done
from rollbook.protocol.copied_store import CopiedStore
from rollbook.protocol.messages import Declined
from rollbook.protocol.ports import Snapshot, Versioned
from rollbook.protocol.process import Process
from rollbook.protocol.view import View

USES = {
    "swap": lambda store: store.swap({}, {"key": b"x"}),
    "read": lambda store: store.read(""),
    "page": lambda store: store.page("", "", 1),
    "wait": lambda store: store.wait("", 1),
}


def copied(seats):
    """A store at revision 7, and the questions that it puts to keepers, with their answers to come."""
    found, questions = AsyncMock(return_value=Snapshot(7, {"key": Versioned(b"x", 7)})), asyncio.Queue()
    store = CopiedStore(Mock(read=found, page=found, wait=found, swap=AsyncMock(return_value=7)))

    def call(peer, request):
        questions.put_nowait((peer, request.revision, answer := asyncio.get_running_loop().create_future()))
        return answer

    view = View(store, Random(0))
    view.run, view.placements = Run("c", ("h0", "h1", "h2"), 1, seats=seats), [Placement(("h0", "h1"))]
    store.process = Process("h0/w0", Mock(call=call), view, Random(0))
    return store, questions


@pytest.mark.parametrize("use", USES)
async def test_no_answer_comes_before_the_copy_has_it(use):
    store, questions = copied(("h0",))
    using = asyncio.create_task(USES[use](store))
    peer, revision, answer = await questions.get()
    assert (peer, revision, using.done()) == ("h1/k", 7, False)
    answer.set_result(Done())
    assert await using and await USES[use](store) and questions.empty()


async def test_a_late_host_is_not_waited_for_until_it_has_caught_up():
    store, questions = copied(("h0",))
    using = asyncio.create_task(store.read(""))
    (await questions.get())[2].set_result(Declined())
    assert await using
    assert await store.read("")
    _, _, answer = await questions.get()
    assert not answer.done()


async def test_three_members_need_no_copy():
    store, questions = copied(("h0", "h1", "h2"))
    assert await store.swap({}, {"key": b"x"}) == 7 and questions.empty()
