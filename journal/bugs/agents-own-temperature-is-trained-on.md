# A reply drawn at the agent's own temperature is trained on at the trainer's

**Found by** a model reading the manual's warnings.

**How it showed.** Nothing showed it: the trainer scored the tokens under another distribution than drew them.

**Cause.** The adapters never compared a span's settings with the trainer's.

**Fix.** A try for training fails if they differ. A request with no temperature counts as 1, the API's default. A server whose own default is another is not seen.

**Cost.** A job whose agent ignores `episode.sampling` now stops, unless the temperature is pinned.

**Test.** `tests/trainers/test_resumes.py`, `test_a_reply_of_another_temperature_than_the_trainers_fails_its_try`.
