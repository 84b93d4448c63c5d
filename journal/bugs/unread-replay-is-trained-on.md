# A replay that was never read is trained on beside the reply that replaced it

**Found by** the independent check.

**How it showed.** An agent from an older snapshot repeated a request, left the replay unread and asked again. Both replies were trained on, the first
with the proof `quoted`, which came from the agent that the restore had replaced.

**Cause.** A socket's taking a replay counted for good as the restored agent's use of that call, so nothing could leave it behind afterwards.

**Fix.** Only a quote or a receipt counts for good. A replay lifts `left_behind`, and a later repeat of that very request that gets a new call sets it again.
At first a repeat of an ancestor's request did too, which dropped a reply that the agent had read. The simulator found that.

**Cost.** One field in the fact `Used`, and one on a call.

**Test.** `tests/core/test_quotes.py`, `test_a_replay_that_only_a_socket_took_does_not_prove_that_the_agent_has_it`. `tests/core/test_restored_agents.py`,
`test_a_reply_that_was_replayed_is_not_left_behind_by_a_later_repeat_of_an_ancestor`.
