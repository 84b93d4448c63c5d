# TRL's reward functions see only the last turn

**Found by** an outside tester, a model.

**How it showed.** With a tokenizer that has a `response_template`, they got the last turn with a stray header.

**Cause.** TRL parses a completion as one reply.

**Fix.** A completion with several turns is decoded as plain text, as with any other tokenizer.

**Cost.** None.

**Test.** `tests/trainers/test_real_trainers.py`, `test_trls_reward_functions_see_every_turn_though_the_tokenizer_parses_replies`.
