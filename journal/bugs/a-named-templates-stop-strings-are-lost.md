# A reply runs past its turn under one of SGLang's named templates

**Found by** a model testing the engines and dialects from outside.

**How it showed.** With `--chat-template chatml` and a base model, a saved reply invented the user's next turn. So did any reply to a message that spelled a control token.

**Cause.** SGLang adds such a template's stop strings only to a request that it renders, and those went as ids.

**Fix.** A request of ids names them, from a table that a test compares with SGLang's. For a template that is not in it, or that SGLang may have guessed from the model, nothing goes as ids.

**Cost.** With such an unknown template, replies are not saved, and a spelled control token gets an invisible mark.

**What failed.** A probe that forces the end of a turn would show one stop string, but not the others, nor one of several tokens such as `[INST]`. It was not built.

**Test.** `tests/engines/test_safe_breaks.py`, `test_a_reply_ends_at_the_stop_string_of_sglangs_own_template`, and `real/test_cuts.py`.
