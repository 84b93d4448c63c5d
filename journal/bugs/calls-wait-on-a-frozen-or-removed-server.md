# Calls wait for ever on a frozen or removed model server

**Found by** a model testing engines and dialects from outside.

**How it showed.** A server froze in a weight update, and its aborted calls were still waiting after 200 s, beside a healthy one. In token-in mode, first calls
got a 503 at 30 s. Calls that were aborted by a server which was then removed waited out `update_patience_s` and got a 500.

**Cause.** Questions such as `/detokenize` and `/tokenize` went straight to the connection, with no limit and unknown to the pool. The wait for a pause to end
did not look at the list, and the pool forgot the server meanwhile.

**Fix.** Every question goes through the pool, which gives it a limit and takes it back from a hung server. The reply's tokens are kept. The wait for a pause
ends when its server is removed.

**Cost.** A question that takes over 30 s is asked again, until those waits add up to `update_patience_s`.

**Test.** `tests/engines/test_waits.py`.
