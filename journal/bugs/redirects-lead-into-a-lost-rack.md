# Redirects led into a lost rack

An outside tester, a model, found it on the real programs.

**How it showed.** A rack froze. A sound worker that was shedding went on sending new calls there for up to 2 s, and those waited 18 to 20 s.

**The cause.** It went by answers that were up to 2 s old. A quarantined or draining worker went by the roster, which keeps a silent worker for 4 s.

**The fix.** Every redirect first waits for its worker to answer a ping. After half a second it leads to another that does. If none does, a worker that can serve keeps its next calls.

**The test.** `tests/front/test_shedding.py`.
