# A moment of 502s leaves a dropped call in its sample

**Found by** a model testing [the cut after a first call](vllms-own-tool-grammar-is-lost.md) on a real vLLM behind a proxy.

**How it showed.** The proxy answered 502 for 0.2 s after a reply with two calls. The agent got one, and the sample had both.

**Cause.** `text_of` tries three times with no pause, and then takes the server to lack `/detokenize`. `without_dropped` leaves the reply whole.

**Fix.** Open. No code was tried, for lack of time. `spelled_tokens.py` backs off, and believes a failure only just after a generation.
Here that would add seconds to every reply with a call behind a gateway that fails on the path, unless the worker also remembered the lack.

**Test.** Expected to fail: `tests/engines/test_dropped_calls.py`, `test_a_second_call_is_cut_off_after_a_moment_of_502s`.
