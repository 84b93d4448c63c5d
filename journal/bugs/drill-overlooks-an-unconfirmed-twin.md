# The drill calls a rightly ambiguous link broken

**Found by** a model running `vanish-late` and `vanish-before`.

**How it showed.** A restored agent's first link was `ambiguous`, and the drill reported `broken link`.

**Cause.** The parent's request had been asked again, and the equal reply was unconfirmed in the restored checkpoint. The agent may have had either. The drill
knew only of twins that were rows or had arrived.

**Fix.** It counts an unconfirmed twin too. A first link that is not plain must now be `ambiguous`, where any unresolved one passed.

**Cost.** None.

**Test.** `tests/drill/test_evidence.py`, `test_an_unconfirmed_call_makes_a_link_ambiguous_only_if_it_is_a_lookalike`.
