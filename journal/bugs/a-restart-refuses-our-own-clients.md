# A restart refuses rollbook's own clients

**Found by** an outside tester, a model.

**How it showed.** While a lone host restarted in place, it served a bare SDK in 0.1 s, and `exec` and the HTTP client only after 34 s.

**Cause.** A draining worker refused those two because they know the other workers, whether or not any could serve.

**Fix.** It refuses one only until its retry count reaches the number of other hosts, or 3. That also covers hosts that restart together, which do not know of each other.

**Test.** `front/test_restarting.py`.
