# A block that is cancelled in its own request is neither committed nor aborted

**Found by** a model testing the Python clients from outside.

**How it showed.** Ctrl-C came during a block's last blocking step, and asyncio delivered it in the commit. The run stayed paused for 28 s, or the
roll refused all checkpoints for 10 minutes.

**Cause.** Only an error of the block's body led to an abort, and the abort itself could be cancelled.

**Fix.** A cancelled commit is aborted, and if it had gone through, `committed` is set and the error says so. A cancelled `prepare` or `open` is
repeated under its request id and then aborted. Both outlast further cancellations.

**Cost.** A cancellation takes up to 10 s, plus `drain_s`. One that came before the `prepare` was sent can cause a short pause.

**Test.** `tests/cluster/test_cancelled_blocks.py`.
