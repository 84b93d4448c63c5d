# A refused checkpoint hangs the agents that are paused

**Found by** a model testing checkpoints from outside, with agents whose packets were dropped.

**How it showed.** A worker on another host died as ten sandboxes were paused for 7 s. Six or seven of their agents got neither a reply nor an error. An `abort` hung all ten.

**Cause.** The refusal let the held replies go. A client that was paused in the last second looked present, so it was sent its reply, and 3 s later a reset. TCP sends that once.

**Fix.** A reset is [repeated](../paused-clients.md#repeating-a-reset) until the client's kernel has it, which also covers a lapsed hold and a gap in the network. Just after a failed checkpoint a reply's first byte goes ahead, so that no reset is needed.

**Cost.** See [the decision](../paused-clients.md#what-it-costs).

**Test.** `tests/front/test_paused_clients.py`, and `test_sandboxes_that_are_paused_across_an_abort_are_told_and_leave_no_doubt` in `tests/cluster/test_paused_sandboxes.py`.
