# A hung model server is not examined in a pause

**Found by** a model listing known bugs.

**How it showed.** A server that generated nothing stayed `ok` through a checkpoint's pause, and so got its share of the calls at the reopening.

**Cause.** An examination asks for a token, and nothing new may reach the model in a pause.

**Fix.** In a pause the watcher reads the server's token counts twice, a second apart. If they stand still while calls wait there, and it does not say that it is paused, it is doubted as after an examination.

**Cost.** Two reads of `/metrics` every 2 s for each quiet server, in a pause. One with no metrics is still not judged then.

**What failed.** Counting a rise as proof for a sound server made it a refuge, so calls were started again in the pause.

**Test.** `tests/sim/test_lookout.py`, `test_a_server_that_generates_nothing_is_found_out_in_a_checkpoints_pause`.
