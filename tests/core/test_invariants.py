"""The check that the simulator makes of every call notices each rule that is broken."""

import pytest
from msgspec.structs import replace

from rollbook.core.call import DELIVERED, DROPPED, Call, Claim, Incarnation, Sighting, Stamp
from rollbook.core.lineage import Link

CLAIM = Claim("a", Incarnation("h0/w0", 1))
ARRIVED = Call("a", "r", "h0/w0", b"q", None, Link("root"), Stamp(1), CLAIM)


@pytest.mark.parametrize(
    ("change", "rule"),
    [
        ({"claim": None}, "own request's claim"),
        ({"state": DROPPED}, "has no claim"),
        ({"state": DELIVERED}, "is recorded"),
        ({"claim": replace(CLAIM, stamp=Stamp(1))}, "is recorded"),
        ({"claim": replace(CLAIM, by_receipt=True)}, "receipt"),
        ({"parent": Link("unresolved", "p")}, "verified link"),
        ({"parent": Link("verified", "a")}, "own parent"),
        ({"forked_from": "other"}, "prefix"),
        ({"trail": (Sighting(None, "replay", "h0/w0", 1),) * 9}, "trail"),
    ],
)
def test_a_broken_rule_is_named(change, rule):
    assert ARRIVED.broken_invariant() is None
    assert rule in replace(ARRIVED, **change).broken_invariant()
