# Some true continuations are left unresolved

**Found by** a model listing known bugs.

**How it showed.** After Claude Code removes `cd WORKDIR &&` from a command, and for each prompt of ids in a rollout of over 4,096 calls.

**Cause.** The edited reply is one that the model did not write, and could have written for another call. A prompt of ids is compared with every reply of its
rollout, so their number is bounded.

**Fix.** None. The link is `unresolved`, never wrong, and a new sample starts.

**Cost.** None.

**What failed.** On paper only. Comparing with the latest replies alone could verify a link whose equal rival is older. Excluding that needs an index by length
in the shard.

**Test.** Expected to fail, in `tests/wire/`: `test_a_command_from_which_claude_code_has_removed_cd_is_still_linked` and
`test_a_rollout_with_too_many_calls_still_links_to_its_last`.
