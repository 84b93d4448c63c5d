# What each deletion trusts

**Rule:** nothing is freed, overwritten or wiped on the word of bytes that no checksum covers, or of one copy that may be old.
A checksum shows damage, but not age. So each place below also says why what it trusts cannot be out of date.

## In the keepers

| What goes | Where | What it trusts | Why that is not damaged or old |
| --- | --- | --- | --- |
| A rollout's card, replaced or forgotten in every copy | `upkeep.shelve`, `upkeep.strike` | The leader's index, the record, and the seals in its book | Each read of the index is checked against a root digest in memory. The card has the record's CRC. The book is a fold of frames that have CRCs and positions |
| A known rollout, by starting a new one of its id | `Lookup.find` | The index's word that it has no card or grave | The same digests cover absence, since a leaf's digest covers all of its keys |
| The log's first segments, in every copy | `Janitor._compact`, then `Log._settle` | The index's order by age, and the book's graves and pieces | As above. A copy acts only once a later frame on its own disk says that the `Trimmed` fact was confirmed |
| Copies of calls in a spent timeline's branch | `thinning.thin` | The seals in the book | An earlier branch has each of those calls, so no row or reply is forgotten |
| A row's old place | `Janitor._relocate` | The bytes that it copies | Each has its CRC in the record. The new place is confirmed before the record names it |
| Seals and pieces of metadata | `Janitor._release` | The control store's list of checkpoints | See the control store's part |
| A copy's tail, or all of a copy that the leader has trimmed past | `Replica.agree` | The terms of the log that won the takeover | `choose_log` needs two copies that have caught up since they booted, or else all three. One old disk cannot win |
| What follows damage in a copy's latest segments | `Log._write` | The same | The bytes stay until a leader has sent what replaces them. Until then the copy counts as lost. A block that cannot be read counts as damage, and never as a torn write |
| The same, after `rollbook recover` | `Candidate._take_over` | The operator's `--accept-loss` | No survivor is chosen while a keeper is starting, nor an empty one while a voter is silent. Every copy moves the confirmed segments that it gives up to `ledger/set-aside-*` |
| Damaged bytes, written over | `Log._mend` | One peer's bytes | A frame must have its CRC, its position and the term that this copy knows for that position. A row must have the CRC from its record |
| A whole copy that has moved | `Keeper._match_placements` | A placement with three other voters | A placement may be old. So it must be no older than [the last that a leader has fed this copy under](bugs/a-new-copy-is-removed-by-an-old-placement.md), and two of those voters must answer that their copies are whole and at least as new |
| A whole copy that differs | `Keeper._remake` | `rollbook verify` | The other two copies have equal SHA-256 digests, and are healthy |
| An index | `Log.load`, `Database._guarded` | A failed digest, or a mark that the log lacks | The log makes it again. A lost first segment, a full disk and a lack of descriptors are no reason to delete it |

One case still trusts a single copy. An index of format 2 has no digests, so it is made again from the log. If that log has damage which stops the fold,
the earlier index is converted instead, since the shard would otherwise lose everything after the damage.

## In the control store

| What goes | Where | What it trusts | Why that is not damaged or old |
| --- | --- | --- | --- |
| Seals and pieces that no record names | `Janitor._release` | The list of checkpoints | Each value has a CRC that covers its key. The list must add up to `Run.kept`, so a lost record is not an absent one. The run's record must follow from the version that the keeper's logs name |
| A checkpoint's record | `CheckpointDeleter` | The record, the run's record, and for `keep_last` the list | As above. Only an enrolled worker deletes, and only a keeper that a shard's copies have vouched for enrols one. The compare-and-set checks the request's `timeline` and `epoch` |
| A worker's place in the roster | `Watchdog._evict`, `Registrar` | Its silence, and the run's record | The same vouching |
| An etcd member's data, at each start | `Member._leave` | The others' quorum | Their run's record must follow from the last that this host saw, and each of them must pass every checksum |
| An etcd member's data, while it runs | `Audit.outvoted` | The other two members | They are sound, and equal |

Three cases trust too much. A value of an earlier release has no checksum until the first start has rewritten it, from whichever member answers. A host that has
been away through 64 starts of keepers is compared only by serial, term, epoch and timeline. And if every disk goes back to one moment, nothing is left to notice.

## In archives

| What goes | Where | What it trusts | Why that is not damaged or old |
| --- | --- | --- | --- |
| A manifest, by `--keep` | `upkeep.prune` | The order of the manifests, and that the kept ones are whole | A manifest has a SHA-256, and is dated by its commit. Every file of the kept ones is read and checked first |
| A data file that no manifest names | `upkeep.prune` | Two readings of the manifests | A damaged or unreadable manifest stops the prune, and the second listing must have a file that it has just written. The list in `doomed/` fences a save that is under way, and outlasts a deletion that may arrive late |
| A data file, written over | `parts._put`, `Save._save_metadata` | The ledger's rows | Each has its CRC, and the file is named by its contents |
| A manifest, written over | `Save.run` | That it has this checkpoint's id, or fails its checksum twice at its listed size | The new one's digests must add up to the record's, and its files must be there |
| A checkpoint in a cluster that has an `archive` | `custody.find_saved` | Its saved copy, or a newer one if a prune dropped it | The manifest and the files' sizes are read for each deletion, and so are the contents. If that is slow, a worker's reading of that same manifest counts for a day, unless any worker has since met [damage](bugs/one-workers-old-reading-hides-anothers-damage.md) |
| The record and seals of a lost checkpoint | `Loader.load` | The copy that has just been loaded | That is sealed, and its digests equal the manifest's, before the record is replaced |

## The rules in full

The calls that a restore discarded can be explained until their rollout, or every checkpoint from before that restore, is deleted. An agent
that goes on from one gets 410 `discarded_history` even after that.

A deletion is kept as `request_spent` in two cases. A deletion of checkpoints with this `request_id` has been answered, even with a refusal, or one of rollouts has kept a live one. The last 64 are remembered, with host changes among them.

A deletion, or its dry run, first reads the archive's copy against its checksums. If that takes over 20 s, the checkpoint is kept as `archive_unread` and the
reading goes on. Ask any worker again later: the first in the roster does the readings if it can, and keeps each result for a day.
Once any worker finds damage, earlier readings of those files no longer count.
If a prune has dropped the copy that was read, the answer says `outrun`, and `keep_last` waits for the new reading. To avoid that wait, call it before the prune.

An archive refuses a second checkpoint of the same name, so one that reuses a saved name stays `not_saved`.
