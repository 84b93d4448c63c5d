# Ten replies that differed from the engine's own

**Found by** models that tested real engines. For most only a line of description was left, so each was traced again in the source of vLLM 0.36.0 and SGLang 1.0.1, and shown with a mock.

| What | Cause | Fix |
| --- | --- | --- |
| A reply made in pieces had `reasoning_content` | vLLM was known by a fingerprint that can be turned off | It is whatever is not SGLang, and gets only `reasoning` |
| A restarted SGLang got the trainer's version | A hidden `/model_info` made it pass for a server that can name none | SGLang always can |
| A reply cut after its first call said `length` | It kept the ending of the tokens that were cut off | It says `tool_calls` |
| A prompt that fits was cut | `--allow-auto-truncate` cuts to six tokens under the context, or to the KV pool, and returns the cut ids | Such a server is refused. No answer shows the cut |
| `/generate` on vLLM had the model's penalties | Three of SGLang's defaults were not spelled out | They are sent, outside the fingerprint, so that stored calls still match their repeats |
| Token-in mode dropped a call's `parameters` | SGLang takes that name too | So does it |
| It made a system message's switch text | Only chat mode had the exception | Both have it |
| It passed a stop string with a special token | The engine searches a text that lacks those | It is asked to show them |
| It ended 32 tokens early on SGLang | A margin stood in for the server's limit | `/server_info` gives the limit. Older releases keep the margin |

**Not fixed.** In an `in_place` pause SGLang leaves a step in flight, and appends its token after the update, under the new version. The answer is the same after a `retract`, where it is right.
Calling each version's first token unknown would spoil those, and still miss a request that was in its prefill.

**Test.** `tests/engines/test_like_the_engine.py`, and the last tests of `test_chat_defaults.py`, `test_control_tokens.py` and `test_dropped_calls.py`. `test_server_versions.py` has the versions.
