# After every server and worker restarts, the first weights get the trainer's version

**Found by** a model reading an earlier fix.

**How it showed.** A server named version 120, and came back saying `default` while the cluster was stopped. Its tokens were labelled 120.

**Cause.** Only the workers' memory said that this model's servers name their versions.

**Fix.** The watcher notes that in the run's record. Checkpoints and archives keep it beside the version, and a fresh start forgets it.

**Cost.** One write to the control store, within about two seconds of a run's first version. A server that is started from a checkpoint's weights has no version until it is given one.

**What failed.** At first that also took the version from a later server that can name none, and then from one whose first answer was a 502. SGLang seems to name none behind a proxy that hides `/model_info`, against the manual, and its first weights then get the trainer's version.

**Test.** `test_first_weights_get_no_version_after_every_server_and_worker_has_restarted` in `tests/engines/test_server_versions.py`.
