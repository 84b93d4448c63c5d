# A missing directory passes for an empty archive

**Found by** a model testing the operator's tools from outside.

**How it showed.** A cluster that started before its mount served calls, and answered `saved` for files under the mount point.

**Cause.** A missing directory listed as empty, and any write created it.

**Fix.** Only a `save` request to another place creates a directory. The setting's must exist, as the manual said. That broke `up --dir run --archive archive`, so `up` creates a new one whose parent also holds the cluster. An archive that is itself an empty mount point still looks like a new run's.

**Test.** `tests/archives/test_newest.py`, of a missing directory.
