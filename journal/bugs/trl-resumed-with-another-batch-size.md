# TRL resumed with another batch size skips or repeats prompts

**Found by** an outside tester, a model.

**How it showed.** A resume at a batch's end with a larger batch skipped prompts, and one with fewer ranks learned some twice. The adapter's own refusal advised it.

**Cause.** transformers finds its place in the data from the number of steps and the present settings. The adapter checked the settings only inside a batch.

**Fix.** The checkpoint's file (format 3) also has the prompts in a batch and the passes in a step. A resume at a batch's end must give a batch as many prompts and
steps, and a stream's position is then converted. Any other is refused before the cluster is touched. To go on from the right prompt with any size, the adapter
would have had to redo transformers' epochs, schedule and `max_steps`.

**Cost.** An older checkpoint resumes only with its own ranks and batch size, and a change of its accumulation or group size alone is not noticed.

**Test.** `tests/trainers/test_real_trainers.py`, `test_trl_resumes_at_a_batchs_end_only_with_as_many_prompts_in_a_step` and `test_trl_refuses_other_settings_that_would_misplace_its_rows`.
