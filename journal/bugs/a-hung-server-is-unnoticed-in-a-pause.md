# A hung model server is unnoticed in a pause

**Found by** an outside tester, a model, on real processes.

**How it showed.** A server with no metrics hung in a pause that had reopened for its rollouts. It was `ok` 23 s later, and still got new calls.

**Cause.** The watcher took any open pause to mean that nothing reaches the model, so it asked no server to generate.

**Fix.** It holds back only while its gate admits no call at all: with no `generate_ahead`, no admitted rollout and no release.

**Test.** `test_a_server_with_no_metrics_is_found_hung_in_a_pause_that_admits_calls`. In `tests/sim/test_unfit_hosts.py`, `a_pause_admits_calls_once_it_has_reopened_for_a_rollout`.
