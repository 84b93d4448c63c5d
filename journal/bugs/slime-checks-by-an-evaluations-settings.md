# slime trains on made-up top logprobs after an evaluation

**Found by** an outside tester, a model.

**How it showed.** With score centering and `--eval-interval`, on a cluster that recorded no top logprobs, the job trained on uniform ones where it should have stopped.

**Cause.** The checks kept the arguments of the first call. slime evaluates first, with a copy that has score centering off.

**Fix.** The checks go by the arguments of training's rollouts, and an evaluation's samples get no data for the loss.

**Cost.** None.

**Test.** `tests/trainers/test_slime.py`, `test_a_loss_that_needs_what_the_cluster_does_not_record_stops_the_job`.
