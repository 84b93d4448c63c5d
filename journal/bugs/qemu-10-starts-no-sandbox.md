# QEMU 10 starts no sandbox

**Found by** an outside tester, a model.

**How it showed.** Each start failed with "-runas: invalid option".

**Cause.** QEMU 10.0 removed that option, and releases before 9.1 lack its successor.

**Fix.** The driver asks `-help` once which of the two there is.

**Test.** `tests/sandboxes/real/test_state.py`, `test_a_machine_under_qemu_10_goes_on_once_a_full_disk_has_room`, with a wrapper that has the options of 10.0.
