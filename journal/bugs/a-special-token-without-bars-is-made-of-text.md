# In chat mode, `<filename>` in a file becomes a special token

**Found by** a model testing the engines and dialects from outside.

**How it showed.** SmolLM2 got its tokens 5 and 6 for a tool's result. Control tokens in a system message or a tool's description were known to get through too.

**Cause.** Only barred spellings and the template's own tags were known, and only some messages were searched.

**Fix.** The server is asked once about each other tag: whether it is one token, and whether it leaves that out of text. So an ordinary added token, such as Gemma's `<table>`, stays one. System messages and tools' descriptions are treated as a user's text, except for switches such as `<|think|>`.

**Cost.** A request with any tag is searched by a pattern, and one with a tag that its worker has not seen costs four short questions.

**Test.** `tests/engines/test_spelled_tokens.py`, `test_a_control_token_that_a_file_spells_stays_text_in_chat_mode_too`.
