# The late calls of a long rollout that had ended stalled its shard

**Found by** two models, one checking a record of requests and one testing limits.

**How it showed.** A rollout of 30,000 calls was cancelled, and its sub-agents called again a few seconds later. They got 503 instead of 410, leaders changed about 20 times, and a fifth of
other rollouts' calls failed.

**Cause.** The rollout was on the shelf. Each command read and decoded its whole record, and a refusal adds no fact, so nothing brought it back into memory. Each page of its listings did the same.

**Fix.** A leader keeps the long records that it has lately decoded, up to 32 MiB of them, for 10 s after their last use (`core/shard/state/record_cache.py`). Commands that want the same one share a read.
It remembers how each ended for much longer, and turns late calls away by that alone (`core/shard/late.py`).

**Cost.** That memory, while such rollouts are being read. Each leader still decodes a record once.

**Test.** `tests/sim/test_mishap_scripts.py`, `late_calls_to_a_long_rollout_read_it_once`.
