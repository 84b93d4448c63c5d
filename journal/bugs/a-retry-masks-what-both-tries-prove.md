# A retry masks a reply that both of its tries prove

**Found by** one simulator seed with many equal replies, whose number was not kept. Reading the rules gave a case that fits its report.

**How it showed.** An agent with a sliding window sent back two replies, and lost the answer. A reply equal to the second was then delivered, and the retry was replayed the lost call. The first reply was masked, with all before it.
That takes an agent which no key singles out, as after a restore with the cluster's token.

**Cause.** A call proves only what all of its requests prove, and a request keeps only its nearest proofs. The first try kept the second reply, which leads to the first. The retry could no longer prove the second, and kept the first. The two lists had nothing in common.

**Fix.** Where the lists differ, the verdict compares all that each leads to.

**Test.** `tests/core/test_replayed_children.py`.
