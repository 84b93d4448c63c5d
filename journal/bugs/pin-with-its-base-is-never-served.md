# A model that is pinned as `BASE:ADAPTER` is never served

**Found by** a model testing the engines' new fixes from outside.

**How it showed.** On SGLang with LoRA, calls waited for an adapter that was loaded.

**Cause.** The new wait for a pinned adapter looked for that whole spelling in the list of models.

**Fix.** Such a name is sent as it is, like one in `served_as`.

**Test.** `tests/engines/test_server_versions.py`, `test_a_pinned_adapter_that_is_being_reloaded_is_waited_for`.
