# An argument named `arguments` is respelled

**Found by** a model testing chat mode on vLLM.

**How it showed.** Its JSON spelled a special token, and the prompt had it without spaces, and with `1.5` for `1.50`.

**Cause.** The guard decoded that key at every depth, but a template decodes only the outermost.

**Fix.** So does the guard.

**Test.** `test_an_argument_that_is_named_arguments_keeps_its_spelling` in `tests/engines/test_spelled_tokens.py`.
