import itertools

import pytest

from rollbook.core.cluster.placement import Placement, Reached
from rollbook.core.shard.storage.takeover import Stalled, Standing, choose_log, common_prefix

THREE = Placement(("a", "b", "c"), term=2, floor=1)


def copy(end, *, current, term=1, floor=0):
    return Standing(2, 0, [(term, 0)] if end else [], end, current, floor, led=False)


def test_no_single_bad_disk_loses_a_confirmed_entry():
    """Position 30 is on a and b. Try every set of answers, restarts and one bad disk."""
    chosen = 0
    for bad, bad_end in itertools.product("abc", (0, 10, None)):
        ends = {"a": 30, "b": 30, "c": 20}
        ends[bad] = ends[bad] if bad_end is None else bad_end
        for states in itertools.product(("absent", "restarted", "running"), repeat=3):
            standings = {
                host: copy(ends[host], current=state == "running" and (host != bad or bad_end is None))
                for host, state in zip("abc", states, strict=True)
                if state != "absent"
            }
            try:
                best = choose_log(THREE, standings)
            except Stalled:
                assert "absent" in states
            else:
                assert ends[best] == 30
                chosen += 1
    assert chosen > 72  # More than the cases in which all three answer.


def test_a_later_term_beats_a_longer_log():
    standings = {"a": copy(90, current=True), "b": copy(40, current=True, term=2)}
    assert choose_log(THREE, standings) == "b"


def test_one_current_copy_of_two_voters_will_do():
    two = Placement(("a", "b"), "c", term=2, floor=1)
    assert choose_log(two, {"b": copy(30, current=True)}) == "b"
    with pytest.raises(Stalled, match="waiting for a"):
        choose_log(two, {"b": copy(30, current=False)})


@pytest.mark.parametrize("second", [copy(0, current=False), copy(10, current=False, floor=20)])
def test_two_lost_copies_stall(second):
    with pytest.raises(Stalled, match="a, b are empty or damaged"):
        choose_log(THREE, {"a": copy(0, current=False), "b": second, "c": copy(20, current=True)})


def test_copies_that_lack_what_they_were_noted_to_have_are_old():
    standings = {"a": copy(10, current=False), "b": copy(10, current=False), "c": copy(20, current=True)}
    assert choose_log(THREE, standings, Reached({"a": 20, "b": 10, "c": 20})) == "c"
    with pytest.raises(Stalled, match="a, b are empty or damaged, or old"):
        choose_log(THREE, standings, Reached({"a": 20, "b": 20, "c": 20}))


@pytest.mark.parametrize(("beyond", "had"), [((1, 31), 10), ((2, 25), 10), ((1, 30), 11), (None, 10)])
def test_a_gap_is_damage_unless_it_is_in_what_was_not_noted_and_another_copy_has_as_much(beyond, had):
    torn = copy(10, current=False, floor=20)
    standings = {"a": copy(0, current=False), "b": torn, "c": copy(30, current=False)}
    torn.beyond = 1, 30
    assert choose_log(THREE, standings, Reached({"b": 10})) == "c"
    torn.beyond = beyond
    with pytest.raises(Stalled, match="a, b are empty or damaged"):
        choose_log(THREE, standings, Reached({"b": had}))


def test_three_old_disks_stall_below_the_recorded_floor():
    with pytest.raises(Stalled, match="before position 50"):
        choose_log(Placement(THREE.voters, floor=50), dict.fromkeys("abc", copy(30, current=False)))


@pytest.mark.parametrize(
    ("mine", "end", "theirs", "kept"),
    [
        ([], 0, [(1, 0)], 0),
        ([(1, 0)], 50, [(1, 0)], 50),
        ([(1, 0)], 50, [(1, 0), (2, 30)], 30),
        ([(1, 0)], 20, [(1, 0), (2, 30)], 20),
        ([(1, 0), (2, 20)], 50, [(1, 0), (3, 30)], 20),
        ([(1, 0)], 50, [(2, 0)], 0),
    ],
)
def test_common_prefix(mine, end, theirs, kept):
    assert common_prefix(mine, end, theirs) == kept
