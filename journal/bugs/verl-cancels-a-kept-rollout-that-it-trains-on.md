# verl cancelled a kept rollout that it trained on

**Found by** a model testing the trainer adapters from outside.

**How it showed.** With `colocate_async` and `keep_rollouts`, a rollout ended while verl wrote its weights. After a kill and a resume verl trained on it, but the ledger had it as cancelled, with no reward.

**Cause.** The ledger's checkpoint was taken before the weights, and verl's queue was saved after them. The restore undid the ending, and verl never asked for that prompt again.

**Fix.** A job that keeps its rollouts saves again after verl's queue, and before verl marks its checkpoint as whole.

**Cost.** Such a job takes its snapshots twice for each checkpoint. If the cluster refuses the second save, and the job is killed before a retry succeeds, the folder has the first.

**Test.** `tests/trainers/test_real_trainers.py`: `test_verl_keeps_the_ending_of_a_prompt_that_ends_before_its_queue_is_saved`.
