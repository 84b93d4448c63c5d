# A rack that came back evicted sound workers

**Found by** a model that cut a rack off eight small hosts. Two runs evicted five and six sound workers within three returns.

**Cause.** A keeper went on counting missed pings while it was itself cut off. Its knocks recovered sooner than its connections to the workers, so for a moment it had a long silence and no excuse.
A keeper of its own rack, which was no better off, then agreed. The verdict was written whenever the control store took it, with no second look.

**Fix.** A silence counts only from the keeper's return. A witness must be one that the keeper's own check of its reach would accept, which with three racks means another rack.
An answer to any ping voids a verdict that is not yet written.

**Rejected.** Never accepting a witness of the same rack. With two racks, the workers of a lost one would then have no witness, and stay in the roster.

**Test.** `tests/sim/test_rack_scripts.py`, `a_rack_that_comes_back_evicts_nobody` and the script after it.
