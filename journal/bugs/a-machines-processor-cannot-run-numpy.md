# A virtual machine's processor cannot run NumPy

**Found by** an outside tester, a model.

**How it showed.** `import numpy` died of SIGILL under `Qemu`.

**Cause.** QEMU's default processor lacks x86-64-v2.

**Fix.** New machines get a Nehalem. A snapshot names its processor, and an old one keeps the default.

**Test.** `tests/sandboxes/real/test_state.py`, `test_ordinary_programs_run` and `test_a_machine_that_was_saved_with_no_processor_or_image_named_is_restored`.
