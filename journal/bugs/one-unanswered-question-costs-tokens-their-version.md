# One unanswered question costs a stream's tokens their version

**Found by** the outside check, as seed 2712 on an overloaded machine.

**How it showed.** One token in the middle of a streamed reply had no weight version, though none had been set for seconds. Its `since` was right, so no token had a wrong one.

**Cause.** A worker asks the server for its version at each save, and waits a second. After no answer, the tokens that were dated from that question got only a bound.
Nothing logs such a question. We infer it because the worker's other streams kept their version through that moment, which rules out the only other way to that label.

**Fix.** If the next answer equals the last one, the questions between them are forgotten.

**Test.** `tests/engines/test_stream_labels.py`.
