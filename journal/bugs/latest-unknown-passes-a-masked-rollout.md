# With `"latest"`, a rollout whose replies are all masked passes as good

**Found by** a model testing the trainers' adapters from outside.

**How it showed.** Eight tasks passed with no sample at all.

**Cause.** After `latest_unknown`, the runner ended the rollout with no `last_call`, which turned off its check of proofs. An earlier test expected that, against the manual.

**Fix.** The check goes by the outcome that the agent gave.

**Test.** `tests/trainers/test_proofs.py`, `test_an_agent_whose_latest_reply_is_unknown_keeps_the_others_if_they_are_half`.
