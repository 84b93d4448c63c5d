# An old trainer's reward ended a restored rollout

**Found by** a model reading the manual's assumptions.

**How it showed.** Over plain HTTP, a `finish` from before a restore named no timeline, and ended the restored rollout with the reward of discarded calls.

**Cause.** Such a request was always taken for the present trainer's.

**Fix.** It gets 409 `timeline_changed` if it names no call, the restore discarded the rollout's last calls, and no request has come since. [The rest cannot be told apart](../client-timeline.md#requiring-the-timeline-after-a-restore).

**Cost.** A new trainer that finishes such a rollout must name its timeline.

**Test.** `tests/cluster/test_stale_requests.py`, `test_a_reward_that_only_discarded_calls_can_have_earned_needs_proof`.
