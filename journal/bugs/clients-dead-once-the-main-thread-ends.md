# The clients reach no worker once the main thread has ended

**Found by** a model testing the Python clients from outside.

**How it showed.** Agents in threads that the program did not join failed after 30 s with "has no address". A receipt at exit could not go to another
host, and the process hung for 12 s. `Rollbook` with a host name raised `RuntimeError`, and so would each snapshot of a roll.

**Cause.** Names, even literal addresses, were looked up in a thread pool, which takes no work after the main thread ends.

**Fix.** Look-ups and snapshots have threads of their own, and a literal needs none. The other workers' names are looked up as soon as they are
learnt.

**Cost.** A thread is started for each look-up and each snapshot.

**Test.** `tests/agent/test_failover.py`, `test_an_agent_may_begin_after_the_main_thread_has_ended` and
`test_a_receipt_at_exit_goes_to_a_host_that_was_never_needed_before`. `tests/cluster/test_rolling_client.py`,
`test_a_roll_can_be_taken_after_the_main_thread_has_ended`.
