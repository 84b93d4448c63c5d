# With `record` set, a job trained on nothing

**Found by** an outside tester, a model.

**How it showed.** 20 of 20 results had a reward and no sample.

**Cause.** The check for masks read only trained spans, and a reply that lacks what `record` names is not trained.

**Fix.** An on-policy try reads why its rollout's replies are left out. It fails if one is `unrecorded`, or if none is trained and the agent did not give `used=[]`. In a job with sandboxes, an outcome with no `last_call` may still have only unproven replies, since a command that fails at its first reply is a fair result.

**Test.** `tests/trainers/test_guards.py`, `test_a_rollout_whose_replies_all_lack_what_is_recorded_fails_its_try` and the two after it.
