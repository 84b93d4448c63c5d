# Token-in mode drops a later system message

**Found by** a model testing the engines and dialects from outside.

**How it showed.** With a template that gathers system messages at the top, the call got 200, and its prompt lacked the message.

**Cause.** The `template` renderer kept only what followed the last reply. The families' renderer had the check.

**Fix.** If the new turns change what comes before that reply, in our template or the server's, the prompt is rendered whole.

**Cost.** The sample splits there.

**Test.** `tests/engines/test_chat_defaults.py`, `test_a_later_system_message_that_the_template_puts_first_reaches_the_model`.
