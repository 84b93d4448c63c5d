# A placeholder is taken as the token

**Found by** a model testing the configuration from outside.

**How it showed.** `token = "${ROLLBOOK_TOKEN}"`, or the manual's example, opened every request to that public text. A token with a trailing space locked everyone out.

**Cause.** Only the length was checked.

**Fix.** Such tokens are refused at the start, and the manual's example is too short to use.

**Test.** `tests/host/test_config.py`.
