# An old agent whose discarded reply is cut, or equals another, is trained on (open)

**Found by** a model running random stories on real processes, in which the old agent speaks while its copy is still at work.

**How it showed.** It was served, and trained on despite `last_call`, in 38 of 700 stories. The release before did so in 87. Stories in which it speaks last hide this, because its calls are then `unproven`.

**Cause.** A discarded reply is known by its digest. One that the loop has cut, or stripped of reasoning, matches nothing. One that a present call gave too is taken for that call's. Either way the request passes for a fork.

**Fix.** None. Where the copy got the very same reply, its own fork sends the same request. For a cut reply none was tried: leaving out every line whose reply nobody gave would drop the side threads of any loop that cuts.

**Test.** `tests/core/test_changed_histories.py`, `test_so_is_one_whose_discarded_reply_is_cut_or_equals_its_copys`, is expected to fail.
