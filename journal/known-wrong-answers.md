# The known losses and wrong answers, one by one

Release 0.4.0 admitted these in its manual or its journal. Each was taken up again with one question: does the server answer where it has no proof, and would a refusal be right and bearable?
"Argued" marks an option that was not built. Tests are under `tests/`, and each bug that is left has a row in [the known issues](../docs/known-issues.md) unless its line says otherwise.

## Fixed

| Bug | Now | Test |
| --- | --- | --- |
| A slow reading of an archive counted for a day | [It counts for 30 s](bugs/a-deletion-trusts-a-reading-of-yesterday.md). Rot during a reading or just after it still passes, as it would a moment after the deletion | `archives/test_custody`, `test_a_deletion_finds_rot_that_came_after_an_earlier_reading` |
| A replaced job's pinned save was confirmed, and any commit took a run over | [It gets `run_moved`](bugs/a-pinned-save-is-confirmed-though-no-resume-takes-it.md), and only a restore or a resume moves a run | `archives/test_lineage`, `test_a_replaced_job_that_commits_again_stays_behind_and_is_told` |
| A restore's mark was lost in an outage | The restore is not confirmed until [the cluster's archive](bugs/a-restore-or-pin-in-an-outage-is-forgotten.md) has it, or with no setting [the one that it came from and last saved to](bugs/a-runs-only-archive-misses-a-restore.md) | `archives/test_lineage`, `test_a_restore_is_not_confirmed_until_a_run_s_only_archive_has_heard` |
| A resume that fell back took a replaced job's late save | [It goes by stored ways](bugs/a-fall-back-takes-a-replaced-jobs-checkpoint.md) | `archives/test_lineage`, `test_a_resume_that_falls_back_takes_no_late_checkpoint_of_a_replaced_job` |
| An unmounted archive passed for a new run, and a job that never reached its archive for its successor | [No run begins in a mount point](bugs/an-unmounted-archive-passes-for-a-new-one.md), or before it has reached its archive | `archives/test_lineage`, `test_a_job_cannot_begin_before_it_has_reached_its_archive` |
| A bare commit from elsewhere, or a late one, had the wrong contents | [Both](bugs/a-bare-commit-from-elsewhere-drops-a-lost-trys-contents.md) are [refused](bugs/a-commit-with-no-epoch-commits-the-next-attempt.md) | See those files |
| Replies left after their retry or cancel | [The shard calls their sends off](bugs/a-reply-leaves-after-its-cancel-was-answered.md) | `core/test_calling_off` |
| A retry that was refused unread called off no try | [A keyed one does](bugs/a-refused-retry-calls-off-no-try.md) | `cluster/test_refused_retries` |
| A forked child got 410 for its parent's harness's text | [Its present agent is served](bugs/a-child-is-refused-its-harnesss-text.md) | `core/test_forks`, `test_a_childs_present_agent_is_served_ids_that_its_parents_harness_may_have_written` |
| A sliding window was `verified` to an earlier equal reply | [The tie is `ambiguous`](bugs/a-window-is-verified-to-its-own-earlier-call.md) | `core/test_links` |
| A reward that named no agent went to the last | [It is refused](bugs/a-reward-that-names-no-agent-goes-to-the-last.md) | See that file |
| An archive once kept six checkpoints, not four | Probably [a release that was lost](bugs/a-restore-or-pin-in-an-outage-is-forgotten.md), which now fails. The original run cannot be repeated | `archives/test_lineage`, `test_a_release_that_the_archive_has_missed_fails_and_one_that_it_has_wakes_the_thinning` |

## Left, since two histories look the same

[Safe answers](safe-answers.md) has the numbers for the lines on bare SDKs and links.

| Bug | The two histories | What was tried |
| --- | --- | --- |
| A backup misses a restore or a pin | It is away for an hour, or it was an export that somebody deleted | Argued: refusing would let a deleted export stop every later resume. It is told again until it has heard |
| A plain client's restore, or a second process in the job's directory, ends a live job's timeline | A mistake, or an operator who goes back and a scheduler that replaces a hung job | Argued: asking the holder first would let an old copy keep its successor out, and an operator would need a new override. The job gets `TimelineEnded`, and trains on nothing wrong |
| A job that is silent for 5 s as its branch starts is replaced | It is suspended, or it was killed | Argued: a longer wait only moves the limit, and a refusal would stop every branch of a killed job |
| Two disks lose their last synced second, and no worker remembers | They confirmed those entries, or lost power just before | Every copy is gone. To stall after each double power cut would stop runs that lost nothing. A checkpoint with those calls fails its digest |
| Behind a buffering proxy, an unread reply is a row, and a reply's end arrives in a pause | The proxy's client reads or leaves, and the proxy sends the same packets | Leaving each reply unconfirmed would take every stock SDK's last reply out of every checkpoint. The row is masked, and receipts end it |
| After an ack of a reply that an old and a new agent were both sent, the new one's later replies are masked | Either earned the reward | The answer already claims nothing: `finish` counts them as `unproven`. Argued: a refusal would also meet the old agent's reward, whose answer is right |
| A keyless retry ends another client's stream, and not its own | Its first try is that stream, or never arrived | A redirect was built, but a stream that has begun cannot take one. Ending both streams kills an agent whose SDK retries no stream |
| A keyless retry that is refused unread calls off no try | It is a retry, or any other request, since only its body says | Reading the body is the work that the refusal saves |
| An edited history that equals another draw's is `verified` to it | The agent chose that draw, or rewrote its own | Argued: `unresolved` would split each sample at every choice among draws. A tool call's mark or `Rollbook-Parent` tells them apart |
| An agent that outlives two restores, or quotes an abandoned reply, is `verified` to an equal call | It is that agent, or the checkpoint's memory image, with the same key and bytes | `ambiguous` breaks the promise of the first link after a resume. Both calls have the same tokens |
| A bare SDK's rows: an unread reply, a lone reset, a reply sent twice, a late packet, a memory image's old connection | Its kernel sends the same packets whether the agent reads or not | As for the proxy. rollbook's clients send receipts |
| A bare SDK's rows: late or crossed retries, a shared reply, a redone turn, a cut draw | One client's retry, or another's equal request | Six rules for a retry and three for a redirect were measured. The safe one took up to a quarter of the read replies out of checkpoints |
| One's own trainer: old agents with a shared key, an ack before a fresh start, clones, a wrong `"latest"` | One agent that branches or compacts, or two | Masking such acks was built, and hid true ones in 53 tests. Refusing such a `"latest"` was built, and stopped sound jobs |
| A killed prune blocks one name on a bucket that ignores `If-Match` | It was killed, or it will wake and delete the next manifest of that name | The save is refused, which is the safe answer. Argued: a new file name for each manifest would end it, but `If-None-Match` could then no longer keep two clusters from saving one name |
| A preempted job leaves checkpoints in the archive | It is the job's next start, or a clone of its volume | Releasing them [lost a parent's checkpoints](bugs/a-cloned-volume-deletes-its-parents-checkpoints.md) |
| On a file system whose inode numbers change, each resume is another job | It is the same directory, or a copy at the same path | Argued: a file's change time moves with each `chown` of a volume, and FUSE has no birth time. Nothing is lost, and the earlier job's checkpoints stay |
| A lone folder of 0.4.0 has lost its list of groups | It lost the list, or was saved before any group | [Folders beside it now show the loss](bugs/an-old-folder-that-lost-its-groups-opens-as-empty.md) |

## Left, and not tried again

These have a cure in principle, or lie in a model server.

| Bug | Why it is left |
| --- | --- |
| Redrawn replies favour short ones, and some tokens are not saved | A server cannot be given a grammar's or a penalty's state to go on from. Refusing the reply would favour short ones just as much |
| SGLang's token at an `in_place` pause, its hidden cap and defaults, and an unseen grammar | The server does not show them. `publish` uses no such pause |
| A zero-width space beside images | Neither server's chat endpoint takes a prompt of ids beside an image. Without the space, a file's text would be a control token |
| A later system message splits a sample under `deepseek-v3` | No prompt can both have it in front and extend the parent's tokens. The split loses no turn |
| vLLM's `top_logprobs` list only one of several parts of characters after a save | Asking by id would end it, but a continuation finds special tokens by their text, and would have to spell each one again. That was not built. Only the agent's list is short |
| With `name_sending`, a prepare's `delivered` can be 2 s old | That answer comes while replies are still leaving, so no count could be exact. The reference says so, and the commit's counts are exact. It has no row |
| An ending whose first answer is lost between shard and worker is missing from `rollbook_ended_replies_total` | To count it exactly once, the shard would have to store which worker had counted it. The ledger and the answer are right, and a worker's counters end with it anyway. |
| Slow growth: deleted checkpoints' epochs, logs, an archive's empty files, and 3 to 5 MB a week in each process | [Measured](a-week-with-no-operator.md), and no loss. The memory is still untraced, and it has no row. The run's record does level off: `archives/test_lineage`, `test_the_run_s_record_stops_growing_with_restores_and_restarts` |

## Testers' leads

| Lead | Outcome |
| --- | --- |
| `>/dev/stderr` erases output, and `Docker` loses `/etc/hosts` | The first is [left, since its fix did more harm](bugs/dev-stderr-erases-earlier-output.md). The second is [fixed](bugs/docker-loses-edits-of-etc-hosts.md) |
| A machine and a TRL checkpoint of 0.4.0 are resumed unchecked | [Both](bugs/an-old-machine-is-restored-on-another-build.md) are [checked](bugs/an-old-trl-checkpoint-takes-another-accumulation.md) |
| A quarantined host is called drained too early | [Fixed](bugs/a-quarantined-host-is-drained-too-early.md) |
| Over 32 restarts cut a lineage | [Fixed](bugs/many-restarts-cut-a-lineage.md), if the cluster has an archive or kept a checkpoint in every 32 |
| A rollout that ends during a release loses its transcript | [Fixed](bugs/a-rollout-that-ends-in-a-release-loses-its-transcript.md) |
| Epochs recur after a resume from an archive | They do, and no harm was found: a way's epochs belong to one line, and a request's to one timeline. `archives/test_lineage`, `test_an_epoch_that_recurs_after_a_resume_names_nothing_of_the_earlier_cluster` |
| A retry or a fork cuts its siblings' wait for a receipt | [Fixed](bugs/a-retry-cuts-its-siblings-wait-for-a-receipt.md) |
