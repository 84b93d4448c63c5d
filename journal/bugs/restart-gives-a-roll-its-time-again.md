# A roll's limit starts afresh when the workers restart

**Found by** a model testing checkpoints from outside.

**How it showed.** After every host was restarted, an open roll had its whole `limit_s` again, so a dead trainer's roll could keep other checkpoints `busy` for longer than it had asked.

**Cause.** Each worker timed the roll from when it first heard of it.

**Fix.** The roll's record has the date of its opening. Workers go by that once none is left that saw it open. Until then they do not, so that one restarted host with a wrong date refuses nothing.

**Cost.** Two fields in the run's record. After a restart of all workers, the limit is off by as much as the hosts' dates differ.

**Test.** `tests/cluster/test_rolling_checkpoints.py`, `test_a_restart_of_every_host_does_not_give_it_its_time_again`.
