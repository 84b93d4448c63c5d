# After a restore, the retry of a request that was open gets another's reply and drops used ones

**Found by** a model testing checkpoints from outside.

**How it showed.** An agent drew three samples of one request, and the third was generating at the checkpoint. Its retry after the restore was
replayed the second sample, and the branch under the first was `left_behind`. The retry of an open side call dropped every earlier side call.

**Cause.** A restore forgot the requests that were open, so their retries looked like signs of a snapshot from before the checkpoint's replies.

**Fix.** A restored branch keeps the digest and key of each request that was unanswered, and so do later checkpoints and archives until it is
answered. Its repeat is a new call that leaves nothing behind. Requests that arrived in the pause count too, unless they had themselves left something
behind.

**Cost.** One field in a rollout's record and in an archive's index. An archive that an earlier release wrote lacks it, and behaves as before.

**Failed attempts.** At first the repeat of a keyless open request was never replayed. But it may have been the repeat of a reply that reached only a socket, so
only a proven reply is now kept from it. The requests also lasted for ever, and hid an older snapshot many checkpoints later.

**Test.** `tests/core/test_restored_agents.py`, `test_a_request_that_was_open_gets_a_reply_of_its_own_and_leaves_nothing_behind` and those after
it.
