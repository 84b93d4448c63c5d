# A new rollout reads a prefix that older weights computed

**Found by** a model trying the manual's warnings from outside.

**How it showed.** The engine named version 2, and the trainer did not call `set_weights`. A new rollout read 1,504 cached tokens of version 1.

**Cause.** The cache salt had only the trainer's version.

**Fix.** It has the servers' too, from replies and from the watcher. Rollouts start just after an update, before either can tell. So unless the trainer announces the versions, a worker asks one server when it first meets a rollout.

**Cost.** For such a trainer, a rollout's first call at each worker waits for one small request.

**What failed.** Putting the version into each request's salt would be exact, but every running rollout would lose its cache at each update.

**Test.** `tests/engines/test_engine_salts.py`, and `tests/engines/test_server_versions.py`.
