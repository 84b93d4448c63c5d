# The adapters dropped some of their trainers' sampling settings

**Found by** a model reading slime's source, and then TRL's and verl's.

**How it showed.** With stand-ins for slime and a real cluster, an evaluation's `repetition_penalty` and `min_new_tokens` never reached the engine. By reading, neither did TRL's
`vllm_structured_outputs_regex` or verl's `ignore_eos`, and TRL's `generation_kwargs` kept the names `max_new_tokens` and `min_new_tokens`, which are no fields of a chat request.

**Cause.** The adapters passed a fixed list of settings.

**Fix.** `trainers/sampling.py` passes all of slime's but three that only shape its text, adds the others, and renames the limits.

**Cost.** A TRL job with those settings starts its first step's rollouts again, once, if it resumes from before its first checkpoint. Other names that only transformers has are still passed as they are.

**Test.** `tests/trainers/test_slime.py`: `test_an_evaluations_own_sampling_settings_reach_the_agent`, and `tests/trainers/test_sampling.py`.
