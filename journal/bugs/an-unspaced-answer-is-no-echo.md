# After reasoning, an answer with no spaces is not proven by its echo

**Found by** a model checking clients' histories from outside.

**How it showed.** Five of six replies in Chinese were masked as `unproven`.

**Cause.** The answer's tokens were counted as its words, so only two logprobs were summed.

**Fix.** If the words do not suffice, the last tokens count for as long as they have no more bytes than the answer.

**Test.** `tests/wire/test_echoes.py`, `test_an_answer_with_no_spaces_counts_all_of_its_tokens_and_no_others`.
