# Behind a proxy, a checkpoint holds a call that no agent received (open)

**Found by** the drill's races behind nginx and HAProxy.

**How it showed.** A client reads none of a long reply and leaves. Connected directly, its call is abandoned. Behind either example it is `delivered`, and in the next checkpoint. If it reads on
instead, it gets the end of its reply in a pause.

**Cause.** The proxy takes the whole reply and is done with the worker, whose outcome is in the ledger before the client has either read on or left. So the two runs are the same at the
worker, and need different rows.

**Fix.** None is possible at the server. A client that leaves before the send is already passed on, and a retry, a cancel and `last_call` work through any proxy.

**Cost.** None.

**What failed.** These were argued. Calling every unquoted reply behind a proxy unconfirmed keeps this row out, but also every held call whose client stayed. A redirect would take the proxy
out of the reply's way, but needs a direct way to the workers, which makes the proxy needless. Smaller buffers only move the size at which it happens.

**Test.** `tests/races/test_proxies.py`, `test_a_slow_client_is_in_a_checkpoint_only_if_it_takes_its_reply` and the one after it, which are expected to fail.
