# A retry of token ids is generated afresh once its prompt has become a root

**Found by** a model testing the core from outside.

**How it showed.** One key made two delivered calls. After a restore the retry got another key's reply, and its own stayed owed.

**Cause.** A first prompt of ids is `no_match` or `root`, depending on what has been answered. That change was taken to mean another client, by
replays and by adoption.

**Fix.** Neither tells those two links apart any more.

**Cost.** None.

**Test.** `tests/core/test_quotes.py`, `test_a_retry_of_ids_is_replayed_though_its_prompt_has_since_become_a_root`.
