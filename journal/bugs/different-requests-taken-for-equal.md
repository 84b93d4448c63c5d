# Different requests are taken for equal

**Found by** a model testing engines and dialects from outside.

**How it showed.** After a restore, `/generate` with `return_logprob` was replayed the reply of a request without it, which had no logprobs. So were requests
that differed in a tool result's `name` or a message's `tools`.

**Cause.** `logprobs: 0` was dropped as a blank, since `0 == False`. The canonical form ignored those two keys, which templates print.

**Fix.** Only `false` is a blank there. A message's `tools` go into the request's digest, and so does a result's `name` unless it is that of the tool that was
called, by id or else by position. So ordinary histories keep their hashes.

**Cost.** Across the upgrade, a repeat of a request of ids with logprobs is generated afresh, and so is one with such `tools` or such a `name`.

**Test.** `tests/wire/test_fingerprints.py`, its last three tests.
