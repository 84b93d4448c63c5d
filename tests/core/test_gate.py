from rollbook.core.worker.gate import Gate


def closed_on(attempt):
    gate = Gate(1)
    gate.enter(attempt)
    gate.close(1)
    return gate


def test_an_admitted_call_holds_up_the_report_until_it_starts():
    gate = closed_on("slow")
    assert gate.report(1).unsettled == 1
    gate.start("slow")
    assert gate.report(1).unsettled == 0


def test_a_call_that_leaves_without_starting_holds_up_nothing():
    gate = closed_on("refused")
    gate.leave("refused", None)
    assert gate.report(1).unsettled == 0


def test_a_queued_call_holds_up_only_a_later_pause():
    gate = Gate(1)
    gate.close(1)
    gate.enter("queued")
    assert gate.report(1).unsettled == 0
    assert gate.reopen(1, "commit") == ["queued"]
    assert (gate.report(1).unsettled, gate.unsettled(2)) == (0, 0)
    gate.close(2)
    assert (gate.report(1).unsettled, gate.report(2).unsettled) == (0, 1)
