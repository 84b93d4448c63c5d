# A retry masks a reply that both of its tries prove

**Found by** one simulator seed with many equal replies, whose number was not kept. Reading the rules gave a case that fits its report.

**How it showed.** An agent with a sliding window sent back two replies, and lost the answer. A reply equal to the second was then delivered, and the retry was replayed the lost call. The first reply was masked, with all before it.
That takes an agent which no key singles out, as after a restore with the cluster's token.

**Cause.** A call proves only what all of its requests prove, and a request keeps only its nearest proofs. The first try kept the second reply, which leads to the first. The retry could no longer prove the second, and kept the first. The two lists had nothing in common.

**Fix.** Where the lists differ, the verdict compares all that each leads to.

**Test.** `tests/core/test_replayed_children.py`.

**Sweeps.** 5,000 seeds with equal replies did not show it again, on the commit that listed it or on a later one. About 4,500 with [far more forks and lost replies](../experiments/equal_replies.py) did not either, but eight failed otherwise:

| Check | Cause |
| --- | --- |
| `parent` | An earlier turn's mark lay beyond an ambiguous link, and cost a request its own link. Fixed |
| `continuous` | An old agent's mark of a reply that was asked for again is served in every later timeline. Known issue |
| `exact` | A request that a pause had queued dated the discarding of an unconfirmed reply after the checkpoint. Known issue |
| `main_line` | The oracle's. It forgets a restore after which no call was made, and asks for more than is promised without `one_agent` |
| `left_out` | The oracle's. It excuses the link of a request with an equal reply's mark, and still asks for that link's proof |
| `owed` | Probably the oracle's. The owed call went on from one of two equal replies, and the request named the other |
| `sent_twice` | The known issue of a reply that was sent twice |
| `parent` | The trainer abandoned a reply that its agent had read, and a quote of it was verified to an equal draw. The ledger takes the trainer's word. Known issue |
