# `verify --mib-s` limits each keeper, not each host

**Found by** a model testing the operator's tools from outside.

**How it showed.** With six keepers and `--mib-s 1`, each host read 3.9 MiB/s.

**Cause.** Each keeper took the whole rate.

**Fix.** A keeper takes the part of the rate that it has of its host's copies, as scrubbing does.

**Cost.** A verification takes longer, and more so if the host's data is mostly with one keeper.

**Test.** `tests/sim/test_verify_rate.py`.
