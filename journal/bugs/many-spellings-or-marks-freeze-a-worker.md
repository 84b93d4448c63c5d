# Many spelled control tokens, or ids full of R's, get a worker fenced

**Found by** a model testing bad input and limits from outside.

**How it showed.** One request of 7 to 30 MB silenced its worker for 6 to 11 s.

**Cause.** Python ran on the event loop for each spelling, and for each place where a mark might begin.

**Fix.** Past 65,536 spellings or different tags, or 131,072 such places, a request gets 413. A large request's spellings are changed in a thread.

**Test.** `tests/engines/test_spelled_tokens.py`, `test_more_spellings_than_a_worker_has_time_for_are_refused`, and `tests/wire/test_marks.py`.
