# CI fails on a machine with empty caches

**Found by** a model running CI on a new machine.

**How it showed.** Twelve of the trainers' tests ended in errors.

**Cause.** They entered a network namespace before the tokenizer was fetched.

**Fix.** `scripts/test-trainers` fetches it first.

**Test.** `.ci/run`, with an empty `HF_HOME`.
