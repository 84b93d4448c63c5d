# Released transcripts are dropped, denied, or from an undone timeline

**Found by** an outside tester, a model, in five ways.

| How it showed | Cause | Fix |
| --- | --- | --- |
| `export --released` had rollouts that a restore had undone, and for a redone one sometimes the first reward | The listing took any file, and the first host's of two | A transcript counts only if the run's restores show that its ending led to the present timeline. |
| A release just after one worker died kept no transcript for 18 of 40, and said `deleted` | One failed job ruled out its whole host, and the deletion went ahead | Another worker takes them. If none does in 20 s, the rollout stays, with `transcript_unkept`. Only a lack of room still drops a transcript |
| While a host was away, its transcripts got the final 404 | Hosts that did not answer were passed over | It is 424 `host_unavailable`, as for the listing |
| Under `Runner`, 24 of 40 got 404 within seconds | The folders were searched only for an id with a tombstone, and a retired id has none | They are searched for any id that the ledger lacks |

Taking the newest of two files would have mended the second reward, and left the undone rollouts that were never redone. Asking only the ledger would have hidden those whose ids are retired.

**A wrong first version** took a loaded checkpoint's timeline for unknown, and then asked whether the ledger had the id as deleted. A second tester got an undone reward by deleting the id again, and lost all of `Runner`'s, whose ids are retired.
A restore now notes whether its checkpoint was this cluster's own, and that guess is gone. The run also remembers the bases of 256 more restores while any host keeps transcripts, since 16 were too few for a day.
Those from before a restore of another cluster's checkpoint cannot be shown to stand, and are not read.

**Tests.** In `tests/archives/test_released.py`: `test_none_is_read_whose_ending_a_restore_has_undone`, `test_a_rollout_that_was_redone_is_read_as_redone_whichever_hosts_have_its_two_files`,
`test_a_release_outlasts_the_death_of_a_worker_that_was_to_keep_some` and `test_one_on_a_host_that_is_away_is_not_called_deleted`.
