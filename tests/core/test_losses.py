"""A bad cable loses packets at random, so a lucky spell must not hide it for long."""

from rollbook.core.cluster.losses import Losses

WITNESSES = "a", "b"


def after(rounds):
    """Each character is a round with each witness, and `x` is one that lost a packet."""
    losses = Losses()
    for each in rounds:
        for witness in WITNESSES:
            losses.note(witness, WITNESSES, lost=each == "x", witness_is_lossy=False)
    return losses


def test_one_lost_packet_gets_a_closer_look():
    assert not after("....").with_any(WITNESSES)
    assert after("x...").with_any(WITNESSES) and not after("x...").with_all(WITNESSES)


def test_a_lucky_spell_does_not_start_the_wait_again():
    assert after("xx" + 22 * "." + "xxxxx" + 12 * ".").are_own


def test_losses_that_have_ended_or_are_few_blame_nobody():
    assert not after("xxxxxx" + 24 * "." + "x" + 12 * ".").are_own
    assert not after(10 * "x.....").are_own


def test_luck_with_one_witness_does_not_clear_a_cable_and_a_lost_witness_does_not_keep_it_out():
    losses = after(32 * "x")
    for number in range(32):
        losses.note("a", WITNESSES, lost=False, witness_is_lossy=False)
        losses.note("b", WITNESSES, lost=number % 3 == 0, witness_is_lossy=False)
    assert not losses.is_cleared_by("a")
    for _ in range(64):
        losses.note("a", WITNESSES, lost=False, witness_is_lossy=False)
    assert losses.is_cleared_by("a")


def test_rounds_that_fail_in_a_row_are_one_loss():
    def with_failures(spells, each):
        losses = Losses()
        for witness in spells * WITNESSES:
            for _ in range(each):
                losses.note_failure(witness)
            losses.note(witness, WITNESSES, lost=False, witness_is_lossy=False)
        return losses

    assert not with_failures(1, 100).with_all(WITNESSES)
    assert with_failures(20, 1).are_own
