# On SGLang, the base model's tokens get an adapter's version

**Found by** a model trying the manual's warnings from outside.

**How it showed.** After the manual's own `set_weights(121, served_as="lora-121")`, replies had the base model's logprobs and version 121.

**Cause.** SGLang applies an adapter only for `BASE:ADAPTER`, and answers to any other name.

**Fix.** Each new name is looked up in `/v1/models`. An adapter is asked for by its long name, and a name that SGLang does not list gets 502 `model_not_loaded`. That goes for a rollout's own `model` too. A pinned name or a table's gets the long form. If a server with adapters does not list a pinned name, calls wait as for an update.

**What failed.** The first fix refused SGLang's own name, which it stops listing after an update from disk. `/server_info` still has it.

**Test.** `tests/engines/test_server_versions.py`, `test_an_adapter_is_asked_for_under_the_name_that_applies_it`.
