# A table with no `model` is never served by an SGLang that takes adapters

**Found by** a model reading an earlier fix.

**How it showed.** Calls to `[models.policy]` waited out `update_patience_s` and got 503, until the trainer gave `served_as`.

**Cause.** The table's name was taken for an adapter that is being reloaded.

**Fix.** It is waited for only while the server is paused. Otherwise it is sent as it is, and looked up again at the next call, so an adapter of that name is applied once it is loaded.

**Cost.** Three small requests before such a call, which calls that come together share.

**What failed.** At first an explicit `model` that equals the table's name counted too, and a model testing that got the base model in a reload with no pause. And `/ready` alone was believed, which stays 503 after one failed health check. Then a good check was believed, but real SGLang passes it while paused, and a call got the base model. Now `/ready` is asked again after it.

**Test.** `test_a_tables_name_is_waited_for_only_while_the_server_is_paused` in `tests/engines/test_server_versions.py`.
