# A memory image's echo proves nothing if a discarded call said the same

**Found by** the simulator's check of the main line, in 2 of about 200 seeds that lean toward equal replies and memory images.

**How it showed.** A restored agent with its old key, or with the token, sent a reply back in a changed history. A discarded call with another prompt had given the very same text.
The reply was masked, though the rollout ended with `one_agent`.

**Cause.** An old agent may have that text from the discarded call, so the echo is dropped as its request arrives. `one_agent` comes later.

**Fix.** None yet. Keeping it as any other echo would train on a prompt that an old agent never sent. A request needs one more stored list, of proofs that count only with `one_agent`.

**Test.** `tests/sim/test_strictness.py`, `test_an_echo_counts_though_a_discarded_call_with_another_prompt_said_the_same`, which is expected to fail for an old key.
