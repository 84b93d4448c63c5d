# Qemu gives no output of a command that printed much

**Found by** an outside tester, a model.

**How it showed.** `output` raised once 256 MiB were printed.

**Cause.** The limit on a whole file was applied to its end.

**Fix.** The file is streamed, and only its end is kept.

**Test.** `tests/sandboxes/real/test_state.py`, `test_a_machines_files_are_read_as_it_sees_them`.
