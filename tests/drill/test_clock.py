import pytest

from rollbook.drill.scale import clock


def test_an_exchange_that_waited_for_a_blocked_trainer_moves_no_time():
    asker, ahead_s = clock.Asker("run", "machine"), 100
    for asked, blocked_s in (1, 0), (6, 0), (11, 12), (26, 0), (31, 0):
        answered = asked + blocked_s + 0.001
        asker._heard(clock._Datagram("run", "machine", asked, answered + ahead_s), answered + 0.001, None)
    convert, error_s = asker.converter()
    assert [convert(at) - at for at in range(1, 32)] == pytest.approx([ahead_s] * 31)
    assert 0.001 < error_s < 0.02
