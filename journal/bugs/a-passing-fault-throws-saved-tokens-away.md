# A passing 502, or an unloaded adapter, throws saved tokens away

**Found by** a model testing the engines and dialects from outside.

**How it showed.** Half a second of 502s made a reply with tools start again, as `grammar`. Unloading the last step's adapter did so as `no_parser`. In token-in mode, every call got 503 if vLLM's `/server_info` crashed.

**Cause.** Ten places took a question's failure for a route that a gateway lacks, each in its own way. Some questions kept the name of the adapter that began the reply.

**Fix.** `servers/routes.py` decides: a route is missing only if it fails for three seconds while `/v1/models` answers. Anything else uses the call's tries. Questions have the present name, and a refusal counts only if the name did not change meanwhile. vLLM is not asked for SGLang's sampling defaults.

**Cost.** A gateway that answers 5xx for a path that it lacks delays each worker's first question on it by three seconds.

**Test.** `tests/engines/test_side_requests.py`, which fails each request in turn, and unloads the adapter before each.
