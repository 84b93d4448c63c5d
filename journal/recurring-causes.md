# Causes that recur

A model read the cause of each of [the bugs](bugs/README.md) and grouped them. These came up again and again. Check a change against each.

| Cause | Examples | What ends it |
| --- | --- | --- |
| **A guess about a client.** Each fix narrowed one guess, and the next story fooled the narrower one | [1](bugs/pruned-ids-are-verified-to-an-ancestor.md), its fix's bugs [2](bugs/harness-turn-costs-a-prompt-of-ids-its-link.md) and [3](bugs/pasted-reply-breaks-a-link-of-ids.md) | [Ask for proof](proofs.md), or say that it is unknown |
| **A late copy of a request acts.** Ids were noted one verb and one outcome at a time | [1](bugs/late-prepare-starts-a-pause.md), [2](bugs/refused-request-acts-late.md), [3](bugs/refused-restore-or-commit-acts-late.md), [4](bugs/late-load-undoes-a-deletion.md) | Every request that changes anything has an id and a timeline, and a refusal spends the id |
| **An error passes for absence** | [1](bugs/gateways-page-passes-for-a-manifest.md), [2](bugs/a-moment-of-502s-lets-control-tokens-in.md), [3](bugs/load-gives-up-a-record-that-an-absent-host-has.md) | Three answers: there, [absent and unreadable](absent-or-unreadable.md) |
| **Stored bytes are trusted.** A checksum shows that they are whole, and not that they are current or in their place | [1](bugs/another-shards-segment-passes-for-sound.md), [2](bugs/old-index-page-loses-calls.md), [3](bugs/rotted-archive-counts-as-saved.md) | [Read it before deleting the other copy](what-deletion-trusts.md), and check it against something stored elsewhere |
| **State that a restore forgets, or fails to** | [1](bugs/rollout-request-id-outlives-a-restore.md), [2](bugs/old-request-id-silences-new-weights.md), [3](bugs/restore-has-a-later-key.md) | Date each field by epoch, and keep it with the branch that it is about |
| **A clock that starts again** with each try, worker or leader | [1](bugs/retries-keep-a-hold-from-lapsing.md), [2](bugs/restart-gives-a-roll-its-time-again.md), [3](bugs/restarted-leader-starts-a-holds-time-again.md) | [One deadline](deadline.md), with one owner that outlives them |
| **A second path lacks the first one's rules** | Token counts [1](bugs/count-tokens-reaches-the-model-in-a-pause.md), [2](bugs/stale-count-reaches-the-model.md); the rest of an aborted reply [3](bugs/default-penalty-lost-after-an-abort.md), [4](bugs/vllms-own-tool-grammar-is-lost.md) | One path, or a test that sends the same input down both |
| **Hung is not dead** | [1](bugs/calls-wait-on-a-frozen-worker.md), [2](bugs/hung-etcd-member-goes-unnoticed.md), [3](bugs/hung-mount-stops-every-save.md), [4](bugs/stuck-reads-are-never-passed-over.md) | A limit on every wait, and a freeze beside every kill in the fault matrix |
| **One input takes what all share** | [1](bugs/one-request-freezes-a-worker.md), [2](bugs/one-rollout-fills-the-disk.md), [3](bugs/hung-archive-takes-others-threads.md) | [Limits](limits.md) on work as well as on bytes |
