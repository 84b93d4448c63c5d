# A late copy of a refused restore or commit acted

**Found by** a model testing checkpoints from outside.

**How it showed.** A trainer asked two workers to restore `start`, had a 404 from one, and began afresh under that name. The other copy then arrived, and discarded
every call since. A roll's commit that had been refused as `uncut` arrived once the rest were cut, and the real commit got 200 though its snapshot ids were dropped.

**Cause.** Only [deletions and host changes](refused-request-acts-late.md) noted a refusal.

**Fix.** Both note a refusal before they answer it, and the compare-and-set that would act refuses a noted `request_id` as `request_spent`. A commit checks before its
`without` reaches the shards too. The Python client sends an id with each, and draws another if a refusal that it never heard has spent it. A refused commit with no id is
noted by its metadata's digest. If the roll is committed with that metadata, a commit with other metadata gets `metadata_changed`.

**Cost.** A write to the control store for each refusal, which takes one of [its kind's 64 places](refused-commits-push-out-a-deletions-id.md), and a read for each roll's commit with an id. No format changes.

**Left open,** and [fixed later](late-copy-of-a-refused-request.md) for a restore. With no id, a late copy has the same bytes as a trainer's retry after the refusal, which must act. So it acts too.

**What failed.** Refusing every repeat of a commit with other metadata was ruled out, since a trainer may put the time in it. It is [refused now](changed-commit-succeeds.md), since it may as well have other snapshots in it.

**Test.** `tests/cluster/test_stale_requests.py`: `test_a_late_copy_of_a_refused_restore_restores_nothing` and the four after it.
`test_a_refused_request_acts_later_only_if_its_trainer_sends_it_again` has the two runs that look alike.
