"""A fork's rules in one shard."""

from itertools import count

import pytest
from msgspec.structs import replace

from rollbook.core import commands, limits
from rollbook.core.call import RESET, TAKEN, UNKNOWN, Stamp
from rollbook.core.lineage import Fingerprint, step
from rollbook.core.prefix import ForkedFrom
from rollbook.core.request import CallRequest, Receipt, Sender, ToolMark, mark_name
from tests.core.lives import Shard, code, history_digest

DISCARDED = 410, "discarded_history"


class Marking(Shard):
    """Each call has a mark of its own."""

    call_id = "c{:09x}"


@pytest.fixture
def shard():
    return Marking()


def origins(shard, scope):
    return {id: each.forked_from for id, each in shard.listed(scope).items() if each.forked_from}


@pytest.mark.parametrize(
    ("event", "state"), [(TAKEN, "forked"), (RESET, "no_source"), (UNKNOWN, "no_source")]
)
def test_a_send_settles_first(shard, event, state):
    at = shard.call("p", event=None)
    assert shard.ask(commands.FindHistory("p", at)) == commands.Wait()
    shard.settle(at, event)
    assert shard.fork("p", at, "c") == state


def test_an_owed_reply_is_no_source(shard):
    at = shard.call("p", held=True)
    shard.restore(shard.checkpoint())
    assert shard.fork("p", at, "c") == "no_source"


def test_a_child_waits_for_a_pause_and_is_outside_a_roll(shard):
    at = shard.call("p")
    shard.pause()
    assert shard.fork("p", at, "c") == (503, "checkpoint_open")
    paused = shard.checkpoint()
    shard.roll()
    assert shard.fork("p", at, "c") == "forked" and shard.uncut() == ["p"]
    own = shard.call("c", at)
    shard.release(shard.hold("p"))
    rolled, later = shard.checkpoint(), shard.checkpoint()
    assert [origins(shard, each) for each in (paused, rolled, later)] == [{}, {}, {"c": ForkedFrom("p", at)}]
    assert [each.id for each in shard.save(rolled)] == ["p"]
    assert shard.kinds(later, "c") == {own: "delivered"}


@pytest.mark.parametrize("listed", [True, False])
def test_a_rewind_keeps_the_prefix_whatever_befalls_the_parent(shard, listed):
    before = shard.checkpoint()
    shard.fork("p", at := shard.call("p"), "c")
    base = shard.checkpoint() if listed else before
    for life in 1, 2:
        lost = shard.call("c", at)
        assert shard.rewind(before, "p", life) == ("restarted", life + 1)
        assert shard.rewind(base, "c", life) == ("rewound" if listed else "restarted", life + 1)
        assert code(shard.arrive("c", lost)[1]) == DISCARDED and shard.fates("c") == {}
    assert (shard.fork("p", at, "c"), shard.fork("p", at, "d")) == ("forked", "no_source")
    shard.restore(shard.checkpoint())
    own = shard.call("c", at)
    assert [(row.id, row.parent.id) for row in shard.rows(None, "c")] == [(own, at)]


@pytest.mark.parametrize("forgotten", [False, True])
def test_a_restore_frees_the_id_and_its_old_prefix_turns_no_new_agent_away(shard, forgotten):
    early, late = shard.line("p", 2)
    base = shard.checkpoint()
    shard.fork("p", early, "c")
    shard.restore(base)
    if forgotten:
        shard.forget(base)
        shard.offload()
    assert code(shard.arrive("c", early)[1]) == DISCARDED
    assert shard.fork("p", late, "c") == "forked"
    own = shard.call("c", late, marks=tuple(ToolMark(mark_name(id)) for id in (early, late)))
    assert [(row.id, row.parent.id) for row in shard.rows(None, "c")] == [(own, late)]


def test_no_proof_makes_the_prefix_a_row(shard):
    shard.fork("p", at := shard.call("p"), "c")
    own = shard.call("c", at, parent=at, marks=(ToolMark(mark_name(at)),), receipts=(Receipt(1, at),))
    shard.declare("c", 1, receipts=(Receipt(1, at),))
    assert code(shard.declare("c", 1, ack=at)) == (404, "unknown_call")
    shard.declare("c", 1, abandon=True)
    assert shard.declare("c", 1, ending="finished", ack=own) == commands.Declared("finished", 0, 1, True)
    assert shard.kinds(shard.checkpoint(), "c") == {own: "delivered"}
    assert shard.declare("p", 1, ending="finished") == commands.Declared("finished", 1, 1, True)


def test_a_child_that_is_forked_after_a_restore_is_untouched_by_it(shard):
    at = shard.call("p")
    shard.fork("p", at, "old")
    shard.restore(shard.checkpoint())
    shard.fork("p", at, "new")
    for child in "old", "new":
        shard.call(child, at, sender=Sender(2, 1, "key"))
    outlines = shard.ask(commands.ListOutlines(None, chosen=["old", "new"], train_unproven=True)).items
    assert [step.left_out for each in outlines for step in each.steps] == ["unproven", None]


@pytest.mark.parametrize("kind", ["messages", "ids"])
@pytest.mark.parametrize("buried", [False, True])
@pytest.mark.parametrize("steps_kept", [limits.EXPLAINED_STEPS, 1], ids=["short parent", "long parent"])
def test_a_child_is_served_a_part_of_its_history_at_which_its_id_was_once_forked(
    shard, kind, buried, steps_kept, monkeypatch
):
    monkeypatch.setattr(limits, "EXPLAINED_STEPS", steps_kept)

    def quote(call):
        return replace(history_digest(call), size=1 + line.index(call) if call in line else 9)

    def ask(rollout, after):
        steps = step("tools", b"none") + (step("assistant", after.encode()) if after else b"")
        steps += step("user", b"more")
        id = f"{next(ids)}-{rollout}"
        fingerprint = Fingerprint(id.encode(), after and quote(after), steps * (kind == "messages"))
        return id, shard.ask(commands.Arrive(id, CallRequest(rollout, fingerprint), shard.run.epoch))

    def call(rollout, after):
        id, _ = ask(rollout, after)
        line.extend([id] * (rollout == "p"))
        draft = commands.Draft(quote(id), b"", id.encode())
        shard.ask(commands.Record(rollout, id, draft, Stamp(shard.run.epoch)))
        shard.ask(commands.Settle(rollout, id, TAKEN, "taken"))
        return id

    line, ids = [], count(1000)
    y = call("p", x := call("p", None))
    base = shard.checkpoint()
    shard.fork("p", x, "c")
    lost = call("c", x)
    shard.restore(base)
    if buried:
        shard.checkpoint()
        shard.forget(base)
        shard.offload()
    assert shard.fork("p", y, "c") == "forked"
    assert ask("c", x)[1].unresolved
    assert code(ask("c", lost)[1]) == DISCARDED


def short_discarded_ids(shard, buried):
    """Returns how to quote them, in a child whose prefix is longer."""

    def ask(rollout, quote, **sender):
        id = f"{next(ids)}-{rollout}"
        request = CallRequest(rollout, Fingerprint(id.encode(), quote), **sender)
        return id, shard.ask(commands.Arrive(id, request, shard.run.epoch))

    def call(rollout, size):
        id, _ = ask(rollout, None)
        draft = commands.Draft(quote := replace(history_digest(id), size=size), b"", id.encode())
        shard.ask(commands.Record(rollout, id, draft, Stamp(shard.run.epoch)))
        shard.ask(commands.Settle(rollout, id, TAKEN, "taken"))
        return id, quote

    ids = count(1000)
    source, _ = call("p", 100)
    before = shard.checkpoint()
    shard.fork("p", source, "c")
    base = before if buried else shard.checkpoint()
    _, compacted = call("c", 10)
    shard.restore(base)
    if buried:
        shard.checkpoint()
        shard.forget(base)
        shard.offload()
        shard.fork("p", source, "c")
    return lambda **sender: ask("c", compacted, **sender)[1]


@pytest.mark.parametrize("buried", [False, True])
def test_a_childs_discarded_ids_are_refused_though_they_are_fewer_than_its_prefix(shard, buried):
    answer = short_discarded_ids(shard, buried)()
    assert isinstance(answer, commands.Refused) and code(answer) == DISCARDED


@pytest.mark.parametrize("buried", [False, True])
def test_a_childs_present_agent_is_served_ids_that_its_parents_harness_may_have_written(shard, buried):
    answer = short_discarded_ids(shard, buried)(timeline=shard.run.timeline)
    assert isinstance(answer, commands.Generate)
    assert [*shard.book.branch("c").calls.values()][-1].parent.link == "unresolved"
