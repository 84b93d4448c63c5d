# A cluster that was loaded from an archive serves deleted rollouts and discarded histories

**Found by** the drill, whose rule was then relaxed, and shown again on real processes by a model.

**How it showed.** With the same token, a call to a deleted rollout started a new one, and an agent of a discarded history was served unresolved. The
first cluster answered 410 to both.

**Cause.** Archives carried no graves.

**Fix.** A save keeps each deleted id, and the echoes of replies from before the checkpoint that it lacks. It reads the blocks and then the graves,
since a rollout only ever leaves a block for a grave, which stays. A load buries them again, with the live rollouts. The simulator's oracle no longer
lets a restore or a load free a deleted id.

**Cost.** Each save reads all of the run's graves, and writes the lists of ids that have changed. Each load takes them all in before it answers. Calls
made after the checkpoint are still unknown to a new cluster: they may never have left the lost disks, and refusing every unknown history would refuse
harnesses that rewrite theirs. A timeline in the URL, or another token, stops those agents.

**Test.** `tests/archives/test_deleting.py`, `test_deleted_ids_and_discarded_histories_are_turned_away_by_every_successor`.
What is left is `test_an_old_agent_that_is_past_the_checkpoint_is_turned_away_by_a_new_cluster`, which is expected to fail. Such an agent's
replies are [left out at the ending](old-agent-is-trained-on-beside-its-copy.md).
