# The oracle judges an earlier cluster's faults as calm

**Found by** the simulator's seed 1082016662.

**How it showed.** A checkpoint was said to lack a rollout. That rollout's only request had got no reply, and a power cut of every host had lost its arrival, which the protocol allows.

**Cause.** The cluster that took the checkpoint had judged it right. A second one, with no faults, loaded it and judged it again by the rule for calm runs, in which no arrival is lost.

**Fix.** That rule applies only to the requests of the cluster that is calm.

**Cost.** None: each cluster still judges its own requests by its own weather.

**Test.** `tests/sim/test_oracle.py`, `test_a_calm_cluster_is_not_sure_of_an_unanswered_request_to_the_one_before_it`.
