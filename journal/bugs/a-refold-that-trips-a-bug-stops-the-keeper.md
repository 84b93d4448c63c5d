# A refold that tripped a bug stopped the whole keeper

A bug in one shard's rules is meant to stop that shard alone. But a copy that folded its log again, and now tripped on an entry that it had passed before, took that for damage and stopped its keeper.

The script for such bugs runs three seeds. It failed once [chores moved onto ticks](../cold-calls.md), and of 24 seeds it had failed 2 before that change and 6 after.

That copy now starts again by itself: it takes a new boot, and counts as not current until it has caught up. The first fix did only that, and left the shard stalled for good, since nothing read the log again.
So a stalled copy also loads its log once a minute. All 24 seeds pass.

## Two ways to lose confirmed entries

[Scripts](../../tests/sim/test_refolds.py) that cut a refold short showed both.

- A refold that failed in the log's first snapshot left the copy empty, which passed for a truncation to nothing. The copy stayed current, so a slow one could lead on its word. The control store's note of each copy's progress hid this after a copy's first second. A whole copy that ends up empty has now failed like any other.
- A host whose copy started again between its survey and its truncation still chose its own log, by what that had been, and led with the rest. It now leads only under the boot that it surveyed.
