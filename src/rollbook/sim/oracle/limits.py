"""The times that the oracle allows, in seconds.

They repeat some of `protocol.timing` on purpose: a product that waits longer must fail, not move its check.
"""

from rollbook.sim.shape import Shape

PROMISED_WAIT_S = 30.0
RECEIPT_S = 0.5
"""A worker waits at least this long for a running client's receipt, by its own clock."""
CLOCK_RATIO = 1.4
"""How much faster one host's clock may run than another's."""
REWIND_WAIT_S = 5.0
"""A rewind waits this long for its rollout's sends before it answers 503."""


def _scaled(seconds: float, shape: Shape) -> float:
    return seconds / 4 if shape.hasty else seconds


def receipt_wait_s(shape: Shape) -> float:
    """The longest that a send stays open for a receipt."""
    return _scaled(3.0, shape)


def counted_receipt_wait_s(shape: Shape) -> float:
    """The same, for a reply that a checkpoint counts on."""
    return _scaled(10.0, shape)


def outcome_s(shape: Shape) -> float:
    """How long a worker may take to tell the ledger that it sent no reply."""
    return _scaled(2.0, shape)
