# One request within every limit freezes its worker

**Found by** a model testing limits and bad input from outside.

**How it showed.** Tool arguments with two million `1e308`, 10,000 integers of 4,299 digits, and a billing line of 34 MiB each took 9 to 12 s of the event loop,
and the worker was fenced.

**Cause.** The canonical form writes such a float out in 309 digits. An integer costs the square of its length. The billing line's pattern kept a place to go
back to for each field.

**Fix.** Huge floats and long runs of digits count against limits, and the hashes stay as they were. A billing line has at most 100 fields.

**Cost.** One more pass over a request of over 750,000 bytes.

**Test.** `tests/wire/test_costly_text.py`.
