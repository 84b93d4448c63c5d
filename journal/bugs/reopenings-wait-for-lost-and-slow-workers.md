# Reopenings wait for lost and slow workers

**Found by** reading the code, after two pauses of 20 s outlasted their limit of 28 s at 100,000 rollouts. A rack had been lost, and one host took up to 1.5 s to answer. The logs have no line for a reopening, so it is not proved that these were the causes.

**Causes**

- The client sent each reopening to the next worker of its list. A quarter were lost, and each of those took 2.5 s to find silent.
- A rollout that a reply may still reach is snapshotted only once every worker has said otherwise, in one request. A worker had 1 s for that, so one that always took longer kept all such rollouts waiting.

**Fix** `each` shares its reopenings among up to eight workers that have just answered it. Any other reopening goes to the coordinator. A request that only asks who is quiet waits 3 s for a worker, after which the keepers would drop it anyway.

**Test** `tests/client/test_health.py`, `test_no_reopening_is_sent_to_a_worker_that_is_silent_or_behind`, and `tests/sim/test_reopening.py`, `a_slow_worker_is_waited_for_when_the_trainer_asks_who_is_quiet`.
