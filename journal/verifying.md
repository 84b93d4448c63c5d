# Verifying

## The problem

A keeper scrubbed its own frames in the background, but nobody could ask whether a cluster was sound. Nothing compared the
copies, checked an index against the log, or checked a checkpoint that was not being listed.

## Options

These were reasoned about, and only the chosen ones were built.

| Question | Options | Chosen |
| --- | --- | --- |
| 800 checkpoints | List each: 800 scans, and of the leader only. Compare the summary's tallies: free, but reads no call. Recount by stamp | Recount. What a rollout gives a kept checkpoint never changes, so one pass over a changing book serves them all, in every copy |
| An index under load | Fold the whole log again: exact, but a second book in memory. Freeze a view: it holds back compaction for hours. Check a block at a time | Blocks. The summary counts each block's rollouts, and a watcher on the shelf keeps the running sum of sizes right |
| Damage in the latest segments | Mend in place: no restart, but a deleted file is still open for writing. Restart the keeper | Restart, one keeper at a time, and only with another copy sound. A restart gives up the log from the damage on |
| Where the work lives | A job in the control store outlives its worker. A request that streams needs no stored state | The request. A keeper drops an examination that nobody has asked about for 10 s |

## What it showed

- **The scrubber never went round under load.** It started again only on reaching the log's end, and a busy log had always
  grown by its next turn. The `bit-rot` drill left flips unfound for over a minute, and failed. A lap now ends where the
  log ended when the lap began.
- **The drill's disk faults assumed one file for each shard.** `tear_tails` tore every segment, and `drop_unsynced` had no
  answer for a segment that was created and never synced.
- **Seeds did not catch two planted bugs** in 109 that archive or verify: serving an ended rollout before it is loaded, and
  deleting the restored checkpoint while it loads. Scripts now hold a load open for those.
- **A second cluster cannot know a call that the checkpoint lacks.** The oracle first demanded 410 for a quote of an abandoned
  call, and `unresolved` is the right answer.

## A keeper that stops during a verification

The `verify` drill damages old segments and garbles an index at once. If the keeper meets the index first, it restarts in the middle. Two runs did.

- **In one, 32 frames were mended and the report said that nothing was.** Wounds came only with an examination's result, which died with the keeper.
  Each is now sent as it is found. One that is mended in the keeper's last moment can still be missing from the report, though not from its log.
- **In the other, a deleted segment came back inside the file before it,** since a keeper that starts without it cannot know where it began. Every byte
  matched the other copies. The drill had compared files, and now compares the log's positions. We took the joined file to be harmless.
- **It was not.** A review mended a third copy from it, and bytes of two segments went into that copy's first file. Reads then skipped the second, so
  a bit flipped there outlived scrubbing and verifying. A mend now writes each segment's part to its own file. The simulator's disk is flat, and could not show this.

## What is checked and repaired

A verification covers what was confirmed when it began, and Ctrl-C stops it within 10 s. Keepers also read their logs back by themselves, at up to 4 MiB/s.

| `kind` | What is checked | Repair |
| --- | --- | --- |
| `log` | Every frame's checksum, and that no segment is short or missing | An old segment is mended in place from another copy. Damage in the latest ones takes a restart of that keeper |
| `copies` | That all copies of a segment have the same SHA-256 | If the other two agree, the keeper restarts and fetches the whole copy again |
| `index` | SQLite's pages, each entry, each rollout's record, and the counts and sizes that the log gives | The keeper restarts and makes it again from the log |
| `checkpoint` | The calls of every kept checkpoint against its digest, in each copy. One pass serves them all | If one copy differs, as for `index`. If all do, none |
| `host` | That the shard has a leader, and the copy's keeper answers | None: the copy is `unchecked` |
