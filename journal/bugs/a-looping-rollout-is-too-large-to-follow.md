# A looping agent's rollout is too large to follow

**Found by** a model testing limits from outside.

**How it showed.** An agent asked 7,000 questions twice each, which is 16 MiB of ledger. `follow` passed 6 GiB and was stopped.

**Cause.** Every sample had its own copy of the rollout's `left_out` and `metadata`.

**Fix.** A listing takes `brief=true`, and then gives large ones only with the rollout's first sample. The Python client and both exports use it, and give every
sample the same objects, so each still has both fields. Small ones are repeated, so that a program may still change one sample's without changing the others'. A
Parquet export counts those texts towards its row groups.

**Cost.** The client needs workers of this release. Plain HTTP without `brief`, and an export's rows, still repeat them, as documented, so a JSON Lines export
of such a rollout is large.

**Test.** `tests/limits/test_listings.py`, `test_a_looping_rollouts_samples_share_what_is_left_out`.
