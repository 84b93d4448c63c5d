# A finished reply waited for over 30 s

**Found by** [the drill at 100,000](../hundred-thousand.md), and traced by an outside tester, a model.

**How it showed.** Beside busy workers, one with 4% of a core kept finished replies for 45 s. A reply could also wait 75 s for its turn to be stored, and a retry that adopted one waited twice.

**Cause.** Nothing limited the wait for a worker to read an engine's answer, and the later waits each had a limit of their own. Quarantine would have ended the first, but is not used while the other workers are busy.

**Fix.** A finished reply has 29.5 s in all. If the ledger is why it fails, its worker keeps it for the retry. A replay or an adopter counts from its arrival.
A worker refuses an answer that it has not read in 22 s, and has the kernel kill it if even that takes 26 s. The longest such wait was then 21 s.

**Test.** `front/test_overdue_replies.py`, and in `sim/test_strain.py` the tests of deadlines and `test_the_retry_of_a_reply_that_the_ledger_failed_generates_nothing`.
