# An overload made sound hosts stand aside

An outside tester, a model, found it on the real programs.

**How it showed.** Three hosts had links of 40 Mbit/s, and about five times the calls that those carry. Sound workers were evicted as cut off, and replies fell from about 30 a second to 2.

**The cause.** A full queue dropped every knock for up to 6 s, and 2 s of that passed for a cut. Rounds that failed were also counted as rounds with no loss, which hid that every link was lossy.

**The fix.** While both witnesses have lately lost packets with all of their own, a cut takes 20 s to prove. Rounds that fail in a row count as one loss.

**The test.** `tests/sim/test_unfit_hosts.py`, `tests/core/test_losses.py`.
