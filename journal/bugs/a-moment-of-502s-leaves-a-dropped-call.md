# A moment of 502s leaves a dropped call in its sample

**Found by** a model testing [the cut after a first call](vllms-own-tool-grammar-is-lost.md) on a real vLLM behind a proxy.

**How it showed.** The proxy answered 502 for 0.2 s after a reply with two calls. The agent got one, and the sample had both.

**Cause.** `text_of` tries three times with no pause, and then takes the server to lack `/detokenize`. The reply was then left whole.

**Fix.** The text now comes with the reply, in the `bytes` of its logprobs. `/detokenize` is asked only if that text settles nothing, and if it fails too, the reply is [drawn again](a-call-that-cannot-be-read-is-trained-on.md).
With the same proxy and a real vLLM, three samples of three had one call.

**Cost.** A second generation, if neither the logprobs nor `/detokenize` settle it.

**Test.** `tests/engines/test_dropped_calls.py`, `test_a_second_call_is_cut_off_though_the_server_does_not_detokenise`.
