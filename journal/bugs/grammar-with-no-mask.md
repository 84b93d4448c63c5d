# A reply that was drawn under a grammar trained with no mask

**Found by** an outside tester, a model.

**How it showed.** A `response_format` or a forced tool passed the check.

**Cause.** The check knew only the trainer's `structured_outputs`.

**Fix.** It reads every kind of grammar in the span, one too long to be shown, and a model's unknown defaults. Where a server does not show whether it made a grammar of tools, `strict` ones count as one. Plain tools on such a server do not, or every agent with tools would stop there.

**Test.** `tests/trainers/test_guards.py`, `test_a_reply_under_the_agents_own_grammar_needs_a_mask`, and `tests/engines/test_server_setup.py`.
