# A burst jammed slow keepers for good

**Found by** an outside tester, a model.

**How it showed.** Three keepers had a fourteenth of a core each. After one burst of 6,000 calls, no call or checkpoint succeeded for 170 s.

**Cause.** A worker threw away any answer that took over 2 s, and sent the command again by itself. Nothing bounded arrivals and outcomes, and a failed call's outcome was repeated for ever. So the failed calls alone kept a keeper too late to answer any.

**Fix.** [Lanes bound what is under way](../bounded-load.md), and a command is repeated only if its leader says that it lacks it. The same burst was then served at 88 to 262 calls a second, and the rest got `ledger_busy`.

**Test.** `sim/test_strain.py`: `test_a_burst_leaves_no_jam_on_keepers_that_stay_slow`, `test_slow_keepers_with_ten_times_the_load_that_they_can_carry` and `test_a_late_answer_counts_and_its_command_is_sent_once`.
