# Three endings of a streamed reply are misread

**Found by** a model testing streamed saves on the real engines, from outside.

**How it showed.** On vLLM the text ended with the stop token, and a reply that was only its end token was drawn again. On SGLang with incremental output, the abort of a retracted request gave a final 502.

**Cause.** Asked to keep a stop string, vLLM keeps a stop token too. Its route for parsing refuses an empty reply. SGLang's chunk for that abort has all so far, and was read as new.

**Fix.** vLLM is asked to keep stops only if there are stop strings, and a stop token's text is taken off. An empty reply is not parsed. A chunk with as many logprobs as the whole reply is read as whole.

**Test.** `tests/engines/test_streams.py`.
