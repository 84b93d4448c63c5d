# A worker that hardly runs answers after 38 s

**Found by** the outside probe of a cluster that is too slow, whose processes run for 5 ms in every 150. In two runs on two cores its longest waits were 29.7 and 38.1 s. In the second, over twenty calls waited for more than 30 s.

**Cause.** A call's deadline is 29.5 s, which leaves half a second to act on it. A turn of these workers' loops took 0.4 s at the median and up to 1.3 s. Giving 1 MiB to the model takes several turns, and so does giving up and answering.

**Fix.** A new call's deadline leaves time for eight turns, by their recent mean. That changes nothing while turns take under 60 ms. In one run after it, the longest wait was 30.9 s, and seven calls waited for over 30 s.

**Still open.** The deadline is set as the call starts, and the turns may grow longer afterwards. It is a known issue.

**Test.** `front/test_scheduler.py`, `test_a_call_s_deadline_leaves_time_for_the_turns_that_acting_on_it_takes`.
