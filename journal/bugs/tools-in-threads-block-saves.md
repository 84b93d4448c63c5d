# Tools in threads block every save

**Found by** a model testing the trainer adapters from outside.

**How it showed.** With 40 agents in `asyncio.to_thread`, the file was never written again, and nothing was logged.

**Cause.** Saves, snapshots and look-ups of names shared the event loop's 32 threads with the agents' tools.

**Fix.** The loop has no limit on threads. A save that takes over a minute is logged.

**Cost.** Each tool that is running has a thread, where some used to queue.

**Test.** `tests/trainers/test_saving.py`, `test_tools_in_threads_hold_up_no_save_and_no_snapshot`.
