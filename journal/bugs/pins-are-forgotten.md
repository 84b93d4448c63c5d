# Pins were forgotten

**Found by** an outside tester, a model.

**How it showed.** A count removed a pinned checkpoint in four ways: after the 65th pin, in the run's next cluster, in an archive that was saved to by request, and if the pin came while the count read the archive.

**Cause.** The run's record kept the last 64 and went with its cluster. Only the cluster's own archive was told, and a count looked at the pins once.

**Fix.** No pin is dropped, and the 1,025th is refused. `Runner`'s names need none. A restore or a resume takes over the archive's pins, every save writes them, and the deletion itself looks at them.

**Test.** `tests/archives/test_lineage.py`: the tests under "Pins".
