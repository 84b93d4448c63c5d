# Token-in mode misses a server template that writes results otherwise

**Found by** a model testing engines and dialects from outside.

**How it showed.** With a `--chat-template` on the server, the first turn followed it and later turns followed the tokenizer's, with no error.

**Cause.** Only the end of a greeting was compared.

**Fix.** Once a minute for each role, a stand-in conversation is rendered by both. Where they differ, the server renders the call's new turns behind the
stand-in, and those follow the parent's tokens.

**Cost.** One more `/tokenize` for each role and minute, and one for each such call.

**Test.** `tests/engines/test_chat_defaults.py`, `test_later_turns_are_written_as_the_server_writes_them`.
