# A restarted server's first weights get the trainer's latest version

**Found by** a model trying the manual's warnings from outside.

**How it showed.** One of two servers came back saying `default`. It gave 30 of 60 replies, all labelled 120, and the status was well.

**Cause.** `default` always stood for the trainer's version.

**Fix.** It gets no version once any of the model's servers has named one. The watcher asks each server for its version, and one that has none beside one that has is `failing`.

**Cost.** One or two small requests a second to each server.

**What failed.** The first fix trusted `default` again after each `set_weights`. A model testing it showed a server that died while loading those weights, and a stream whose later parts got the version.

**Test.** `tests/engines/test_server_versions.py`, `test_a_server_that_has_lost_its_version_does_not_get_the_trainers`.
