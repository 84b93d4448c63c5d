# With one host's mount missing, a save ends up on that host's own disk

**Found by** a model testing the operator's tools from outside.

**How it showed.** The first host came back without the archive's mount. Each retry left more parts in a local folder, until the save succeeded there
and the checkpoint could be deleted.

**Cause.** A directory is created on demand, and the save checked its files only from its own host.

**Fix.** A second host must see the save's marker before any work, and the marker and the manifest before the answer. A worker that cannot see the
marker takes no part, so saves asked of the other hosts go on.

**Cost.** A save needs a worker on a second host.

**Test.** `tests/archives/test_done.py`, `test_a_host_that_does_not_share_the_archive_saves_nothing_to_its_own_disk`.
