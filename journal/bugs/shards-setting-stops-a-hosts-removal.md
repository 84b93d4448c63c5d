# A drained host cannot be removed, because of `shards`

**Found by** a model testing the operator's tools from outside.

**How it showed.** With 100 shards on four hosts, `host remove` said that there may be at most 32 for each.

**Cause.** The limit was checked at every reading of the file.

**Fix.** It is checked where a cluster is founded.

**Test.** `tests/host/test_config.py`, of shards.
