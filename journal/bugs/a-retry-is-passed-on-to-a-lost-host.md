# A retry was passed on to a lost host

An outside tester, a model, found it on the real programs.

**How it showed.** One of five hosts was quarantined, and another froze. The clients followed no redirect, so the quarantined worker passed their retries on. 2 of 40 calls hung for 20 s and got a 503. Their last try then got a 307, so they ended in an error.

**The cause.** [A redirect waits for its worker to answer a ping](redirects-lead-into-a-lost-rack.md), but a call that was passed on did not. Also, only the try that came straight after a redirect was passed on.

**The fix.** A call that is passed on waits for the same ping, and its later tries are passed on too. With the ping, all 40 calls got a 200 on their first retry, within 1.5 s.

**The test.** `tests/front/test_passing_on.py`.
