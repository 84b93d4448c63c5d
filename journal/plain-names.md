# Plain names

A reading of twenty source files found ten invented words that the glossary lacked, and four meanings each for *mark* and *cut*.
Adding them to the glossary would have kept every reader looking them up, so they were replaced. Earlier entries of this journal keep the old words.

| In earlier entries | In the source now |
| --- | --- |
| A *sole* request | `from_this_life` |
| A call's *twin* | Its lookalike |
| *Grave* | `Tombstone` |
| *Shelf*, to *shelve* | `DiskIndex`, to offload |
| A rollout's *card* | `Locator` |
| *Heir* | A sample's main child, or the cluster or copy that succeeds another |
| A *guest* in an archive | `Manifest.only_loaded` |
| *Scout* | A queue probe, or a socket's probe byte |
| *Errand* | `ArchiveJob`, sent by a `Dispatcher` |
| *Spot* | `EngineQueue` |
| A history's *mark*, an archive's, a disk's | `HistoryDigest`, a marker, `Thresholds`. A mark is now the suffix of a tool call's id |
| A shard's *cut*, the event `CUT`, `cuts.py` of replies | `ShardSeal`, `RESET`, `shortening.py`. A cut is now what fixes one rollout in a checkpoint |

No format changed. msgspec takes a message's tag from its class's name, and a map's keys from the fields' names, so the old spellings stay in
`tag=` and `field(name=)`. A listing of every struct's tag and encoded fields, before and after, showed four fields that the first pass had changed by mistake.

What went wrong: the replacement was by pattern, and also changed strings. One test's prompt no longer matched its script, and only CI saw it.
