# One host that cannot use the archive stops every save

**Found by** a model testing archives from outside, through a faulty gateway in front of a local S3 server.

**How it showed.** While one host of three could not reach the bucket, every save got 424, and nothing named that host.

**Cause.** One worker's failure ended the transfer, and only the first worker ran the `archive` setting.

**Fix.** Other hosts take that host's share, and the error and the log name it. If a checkpoint waits and no save is under way in the archive, a
worker of the second host saves it after 10 s, and one of the third after 20 s.

**Cost.** A transfer may wait 20 s for that host. A request that reaches it still gets 424.

**Test.** `tests/archives/test_gateways.py`, `test_the_other_hosts_save_and_load_for_one_that_cannot_use_the_bucket`.
