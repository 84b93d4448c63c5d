"""Records before format 5 said only in a call's explanation what the rules now have fields for."""

from rollbook.core.call import IN_DOUBT, LEDGER_LOST, RESTORED, UNKNOWN, WORKER_LOST, Call


def convert(call: Call) -> None:
    doubts = [sighting.cause for sighting in call.trail if sighting.event is UNKNOWN]
    call.worker_lost = call.cause == WORKER_LOST if call.state is IN_DOUBT else doubts[-1:] == [WORKER_LOST]
    call.ledger_lost = call.cause == LEDGER_LOST
    call.as_restored = call.cause == RESTORED or (bool(call.loaded_from) and not call.cause)
    call.went_back = call.cause == RESTORED or call.inherited or bool(call.replayed_in)
    call.troubled_in = call.trail[0].epoch if call.trail else 0
