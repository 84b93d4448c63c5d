# A table with no `model` is never served by an SGLang that takes adapters

**Found by** a model reading an earlier fix.

**How it showed.** Calls to `[models.policy]` waited out `update_patience_s` and got 503, until the trainer gave `served_as`.

**Cause.** The table's name was taken for an adapter that is being reloaded.

**Fix.** It is waited for only while the server is paused. Otherwise it is sent as it is, and looked up again at the next call, so an adapter of that name is applied once it is loaded.

**Cost.** Three small requests before such a call, which calls that come together share.

**What failed.** At first an explicit `model` that equals the table's name counted too, and a model testing that got the base model in a reload with no pause. And `/ready` alone was believed, which stays 503 after one failed health check. Then a good check was believed, but real SGLang passes it while paused, and a call got the base model. Now `/ready` is asked again after it.

**Later.** Such a call got 503 after 30 s of a pause, since only a generation counted as reaching a server. The server's own word that it is paused now counts too, as vLLM's 503 to a generation does, so the call waits for `update_patience_s`.
The first test of this wanted the call sent to the paused server. That would give it the base model if the pause loaded an adapter of that name, so the new test checks that it gets the adapter.

**Test.** `test_a_tables_name_is_waited_for_only_while_the_server_is_paused` and `test_a_table_with_no_adapter_waits_out_a_pause_that_outlasts_the_deadline_for_a_server`, in `tests/engines/test_server_versions.py`.
