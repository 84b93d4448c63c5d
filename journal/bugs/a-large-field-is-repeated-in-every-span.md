# One agent's large field blocks `follow`, and kills workers

**Found by** a model testing bad input and limits from outside.

**How it showed.** 100 turns with the same field of 10 MiB made a sample of 1 GB. Each worker that read it ran out of memory.

**Cause.** Every span's `sampling` had every unknown field.

**Fix.** It holds 32 KiB, the distribution's settings first. The rest is shown by name, size and digest. A span's `model` is cut at 1,024 characters.

**Test.** `tests/wire/test_large_settings.py`.
