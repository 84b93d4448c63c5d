# A network blip threw away sound servers' generations

An outside tester, a model, found it on the real programs. It came with the fix for [a lost model server](a-lost-model-server-keeps-calls-for-15-s.md).

**How it showed.** Packets to all model servers were dropped for 3 s. Just after the heal, up to 8 of 18 generations were begun again.

**The cause.** The first server to answer after the heal counted as proof against the rest, whose next keep-alive was up to 1 s away.

**The fix.** Calls move only if their machine stays silent for 1.2 s after another server has answered. They now leave a lost machine after a silence of at least 2.5 s, where it was 2.3 s.

**The test.** `tests/front/test_engine_pool.py`.
