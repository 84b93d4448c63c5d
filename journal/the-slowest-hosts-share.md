# The slowest host's share

## The problem

On 16 separate hosts at 40,000 rollouts, one host at a third of its speed took the stall with `each` from 95 ms to 285. Its load left it at first, and came back once it was prompt.
[Shedding](shedding.md) goes by how long requests wait, so it settles where a slow worker can just serve its calls. That worker then has no room for a checkpoint's wave.

## What was built

A worker that has been late keeps a share that fits its speed, for as long as the kernel says that it is slow. A reopening costs a worker only the rollouts that it names.
