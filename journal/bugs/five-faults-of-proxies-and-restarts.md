# Five faults of proxies and restarts

**Found by** two outside testers, both models. **Not fixed,** and not yet tried: losses and wrong answers came first.

| How it shows | Cause | A fix to try | Expected-to-fail test |
| --- | --- | --- | --- |
| Behind a balancer that allows 60 s of silence, a longer reply that cannot be saved never arrives under our clients | A generation is kept for its retry only around a checkpoint | Keep a keyed call's for 10 s whenever its client leaves | `cluster/test_balancers.py` |
| A lone host's restart in place ends a stock SDK's stream under a `public_url` | The stream begins at 30 s, which is also `drain_s`, and no SDK retries one that has begun | Have the restart wait for those | The same |
| A restart in place, or a worker's death, closes the `agents_port` | The node holds only each worker's own port | Hold and hand over both | `cluster/test_agents_port.py` |
| Behind a proxy, our clients' stream outwaits its timeout when its host loses power | Another worker answers the probes | Let a probe ask whether its call is open | `agent/test_lost_sight.py` |
| Our clients die once all of the first hosts have been replaced | They ask only the worker in their URL for the list | Ask the one in use | The same |
