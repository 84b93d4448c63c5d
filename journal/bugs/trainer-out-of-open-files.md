# With a soft limit of 1,024 open files, a job hung and died

**Found by** an outside tester, a model.

**How it showed.** It took over about 1,000 open calls.

**Cause.** Each takes a descriptor in the trainer's process, and only the servers raised their limit.

**Fix.** One function raises it for the nodes, the stub, `Runner` and the HTTP client.

**Test.** `tests/trainers/test_guards.py`, `test_the_soft_limit_on_open_files_does_not_bound_the_calls`.
