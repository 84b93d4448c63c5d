# Some true continuations are left unresolved

**Found by** a model listing known bugs.

**How it showed.** After Claude Code removes `cd WORKDIR &&` from a command, and for each prompt of ids in a rollout of over 4,096 calls.

**Cause.** The edited reply is one that the model did not write, and could have written for another call. A prompt of ids was compared with every reply of its
rollout, so their number was bounded.

**Fix.** A mark also has the chain of its reply as Claude Code tidies it: with no leading `cd`, and no spaces at the ends of a file's lines. That matches only with the very same tool-call ids.
Samples compare tokens, so one still splits there unless token-in mode is on.

Past 4,096 calls, the shard [indexes the calls by their tokens' digests](../token-ids.md#long-rollouts), and sends only those that bear on the link.

**Cost.** 40 bytes for a reply that would be tidied. A `previous_response_id` that descends from one stands for the reply as the model wrote it, so replies in Responses, which Claude Code does not use, have no such chain. A prompt of ids in a long rollout takes a second round to its shard.

**What failed.** On paper only. Comparing with the latest replies alone could verify a link whose equal rival is older. Verifying any edit by its tool-call ids would have token-in mode
show the model what a harness took out on purpose, and some models' ids are only a count. So other edits stay `reply_edited`, as the definition of a link has it.

**Test.** `tests/core/test_changed_histories.py`, `test_a_command_that_lost_its_cd_is_linked_by_its_id` and `test_ids_get_the_same_links_in_a_rollout_too_long_to_be_listed`.
