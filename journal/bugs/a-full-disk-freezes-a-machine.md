# A moment of full disk freezes a virtual machine

**Found by** an outside tester, a model.

**How it showed.** After two seconds of a full disk, a `Qemu` sandbox stayed "running" and did nothing.

**Cause.** QEMU pauses a machine whose write finds no room, and nothing woke it.

**Fix.** `state` asks each machine, at most every 5 s, and wakes one that has paused for an error. QEMU then tries the write again, so the agent sees no error.

**Test.** `tests/sandboxes/real/test_state.py`, `test_a_machine_under_qemu_10_goes_on_once_a_full_disk_has_room`.
