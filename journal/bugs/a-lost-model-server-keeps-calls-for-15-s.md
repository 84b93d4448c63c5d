# A lost rack's model server kept other racks' calls for 15 s

An outside tester, a model, found it on the real programs.

**How it showed.** A rack lost power with its model server. Calls of 0.5 s on sound workers took 16 s if they were at that server, and 6 s if they went to it next.

**The cause.** Only the watcher moved calls, after 10 s of silence, and it had been lost with the rack. It waits so long because a busy server may be slow to answer.

**The fix.** A busy machine's kernel still answers keep-alives. Each worker moves its calls from a machine that has sent no packet for 2.3 s, once another server has answered.

**The test.** `tests/front/test_engine_pool.py`.
