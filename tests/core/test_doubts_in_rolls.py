"""A lost worker's doubt stands in a roll's way, whatever befalls its rollout after the cut."""

import pytest
from msgspec.structs import replace

from rollbook.core import commands
from rollbook.core.call import UNKNOWN, WORKER_LOST, Stamp
from rollbook.core.cluster.run import Checkpoint, Pause
from tests.core.lives import Shard


@pytest.mark.parametrize("on_doubt", ["cancel", "keep"])
@pytest.mark.parametrize("upset", ["take_over", "offload"])
@pytest.mark.parametrize("then", ["nothing", "cancel", "delete", "rewind"])
def test_what_a_restore_would_undo_settles_no_doubt(then, upset, on_doubt):
    shard = Shard()
    first, base = shard.call("r"), shard.checkpoint()
    call, _ = shard.arrive("r", first)
    shard.roll()
    held, epoch = shard.hold("r"), shard.run.epoch
    shard.record(call)
    shard.release(held)
    shard.record(call, Stamp(epoch))
    shard.ask(commands.Settle("r", call, UNKNOWN, WORKER_LOST))
    if then == "cancel":
        shard.declare("r", 1, ending="cancelled")
    elif then == "delete":
        shard.delete("r", 1)
    elif then == "rewind":
        assert shard.rewind(base, "r", 1) == ("rewound", 2)
    getattr(shard, upset)()
    assert shard.ask(commands.Seal(epoch)).calls == {call: "r"}
    shard.ask(commands.Overrule(epoch, {call: "r"}, on_doubt == "cancel"))
    assert shard.ask(commands.ReadProgress(epoch, doubted=True)).doubted == ["r"]
    listed = shard.listed(shard.checkpoint())
    assert [each.unconfirmed for each in listed.values()] == [[call]] * (on_doubt == "keep")


def test_a_doubt_in_a_life_that_was_rewound_does_not_cancel_the_next():
    base = (shard := Shard()).checkpoint()
    call, _ = shard.arrive("r")
    shard.roll()
    held, epoch = shard.hold("r"), shard.run.epoch
    shard.record(call)
    shard.release(held)
    shard.record(call, Stamp(epoch))
    shard.ask(commands.Settle("r", call, UNKNOWN, WORKER_LOST))
    shard.rewind(base, "r", 1)
    shard.ask(commands.Overrule(epoch, {call: "r"}, True))
    assert (shard.book.branch("r").life, shard.book.branch("r").ended) == (2, None)


@pytest.mark.parametrize("rewound", [False, True])
def test_a_pauses_commit_cancels_only_the_life_that_is_in_doubt(rewound):
    base = (shard := Shard()).checkpoint()
    call, _ = shard.arrive("r")
    shard.record(call, Stamp(epoch := shard.run.epoch))
    shard.ask(commands.Settle("r", call, UNKNOWN, WORKER_LOST))
    if rewound:  # After the commit's early answer.
        released = Pause(Checkpoint("c", "prepared", epoch, 1), 28, "cancel", released=True)
        shard.run = replace(shard.run, pause=released)
        shard.rewind(base, "r", 1)
    shard.ask(commands.Exclude(epoch, ["r"], cancel=True))
    assert (shard.book.branch("r").life, bool(shard.book.branch("r").ended)) == (1 + rewound, not rewound)
    assert isinstance(shard.ask(commands.Seal(epoch)), commands.ShardSeal)
