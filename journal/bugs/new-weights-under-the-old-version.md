# Tokens of the new weights have the old version

**Found by** a model testing engines and dialects from outside, and earlier on a real vLLM 0.32.

**How it showed.** With four servers paused in turn, 17 to 25 of 160 aborted calls had the old version on tokens of the new weights. So did any call that
reached a paused server before `set_weights`.

**Cause.** An abort counted as a try, so the rest of the reply went at once to another server, which was about to pause and then held it. And a request was
labelled with the version at its start, whatever happened before its answer.

**Fix.** After an abort the worker waits for the server that aborted, and then asks that one again. A request during which the version changed gets no version,
since a server that names none does not say whether it held the request. Its range [keeps the old version as a bound](null-version-hides-staleness.md).

**Cost.** A reply that was being generated through `set_weights` loses its label even where the old one was right. So does an aborted piece whose answer is read
after the change. An aborted call waits out its own server's pause for 10 s although another may be free.

**Test.** `tests/engines/test_waits.py`, `test_the_rest_waits_for_the_server_that_aborted_it_and_has_the_new_version`; `tests/engines/test_weights.py`, the two
tests with `claims_no_version`.
