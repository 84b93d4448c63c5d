# An engine's error shows its credentials

**Found by** a model testing limits and bad input from outside.

**How it showed.** An API key quoted in a 400 or 429 reached the agent, and so did a URL's password in any error. A password set by `PUT /v1/engines` was logged
too.

**Cause.** Only the key was masked, and only in a 401, 403 or 5xx. The log knew only the passwords in the configuration.

**Fix.** Every answer but a 200 has the key, the password and its Basic form masked as it is read, in their JSON, HTML and URL spellings too. The log also masks
the password of any URL.

**Cost.** A secret of under eight characters is masked wherever it is a whole word of an error.

**Test.** `tests/front/test_engine_http.py`, `test_an_error_shows_no_password`; `tests/engines/test_setbacks.py`,
`test_a_refusal_shows_no_key_and_keeps_its_other_words`.
