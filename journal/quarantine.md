# Keeping a slow or flapping host out

## The problem

Five hosts with etcd, each in a network namespace, under 30 to 50 calls a second.

- One host was cut off for 6 s in every 18. None of four pauses of 20 s committed, and leads changed 16 times. Its worker joined again after each cut, and its keeper took its leads back.
- One host ran for 50 ms in each second. Checkpoints took 1.1 to 2.0 s beyond their hold, against 0.12 s. Calls fell from 49 to 35 a second. It was never silent for 3 s, so it stayed in the roster.
