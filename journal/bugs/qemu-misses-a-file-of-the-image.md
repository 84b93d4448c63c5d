# Qemu.read misses a file that the agent left alone

**Found by** an outside tester, a model.

**How it showed.** A judge got `FileNotFoundError` for a file that the command had just printed.

**Cause.** Only the machine's own layer was read.

**Fix.** The image is read too, unless the layer hides that file or a folder above it.

**Test.** `tests/sandboxes/real/test_state.py`, `test_a_machines_files_are_read_as_it_sees_them`.
