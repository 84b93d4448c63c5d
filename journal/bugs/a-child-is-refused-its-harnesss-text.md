# A forked child was refused text that its parent's harness wrote

**Found by** the project, which had listed it as left open.

**How it showed.** A child's agent got 410 for a part of its prefix that equalled a discarded draw.

**Cause.** A fork keeps digests of its history's replies, and of nothing else in it.

**Fix.** If its key or URL shows that a request is from the child's present life, a history that may lie within the prefix is served as `unresolved`. Old agents are refused as before, and so is one whose key shows nothing.
The cost is that a child which was given the wrong snapshot and a new key is served such a short history.

**Test.** `core/test_forks.py`, `test_a_childs_present_agent_is_served_ids_that_its_parents_harness_may_have_written`.
