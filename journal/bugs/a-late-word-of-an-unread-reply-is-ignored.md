# A late word that a reply went unread is ignored

**Found by** two outside testers, both models.

**How it showed.** An agent left its last reply unread and exited with 0. `last_call="latest"` trained on it: if the word came after 3 s, if the sandbox had been paused through a commit, or, in 4 of 4 tasks under `InSandbox(Processes)`, because the relay was killed with the command.

**Cause.** The word only ended a worker's wait. `"latest"` accepted a call that was still being sent, or lacked only its receipt. `exec` stayed for its last words only under process 1.

**Fix.** The word is a dated fact of the call, which samples heed even after the ending. `"latest"` waits for the last send's outcome, and refuses a reply that was unread when its client last spoke. A client that leaves a call before its reply says so by the call's key. `exec` also stays whenever it notes the last call in a file.

A relay that is killed before it can speak was [a bug of its own](latest-is-believed-with-no-receipt.md).

**Tests.** `core/test_calling_off.py`; `agent/test_exact_delivery.py`, `test_a_call_that_is_given_up_behind_a_tunnel_gets_no_reply_and_is_not_the_latest`; `agent/test_exec.py`, `test_it_outlasts_its_last_word_if_it_notes_the_last_call`.
