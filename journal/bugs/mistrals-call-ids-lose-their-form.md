# After a save on vLLM, Mistral's template refuses the call's id

**Found by** a model testing the engines and dialects from outside.

**How it showed.** Every later call of that agent got 400.

**Cause.** The worker made up the ids of a reply that went on, and the template takes only nine letters and digits.

**Fix.** The ids are those of vLLM's route for parsing. If the server's chat endpoint has given ids of Mistral's form, they get that form.

**Test.** `tests/engines/test_safe_breaks.py`, `test_a_call_of_mistrals_keeps_an_id_of_nine_characters`.
