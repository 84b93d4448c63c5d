# A call moved from one lost model server to another, and stayed

An outside tester, a model, found it on the real programs.

**How it showed.** A rack was lost with several model servers. A few calls of 0.5 s took 8 s, and one took 23 s.

**The cause.** A call could move to a lost server that the worker had not yet tried. It then stayed put for 60 s, by the rule that keeps two full servers from passing a call back and forth.

**The fix.** That rule no longer holds a call at a silent machine. The worker also pings every server, not two, and for 5 s avoids those that have not answered when the calls move. That can include a sound server that is slow to answer, which keeps the calls that it has.

**The test.** `tests/front/test_engine_pool.py`.
