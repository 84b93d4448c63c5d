# A shard's jam can admit few new calls for over 30 s

**Found by** the simulator's script for a standing jam, which had been changed to measure from 40 s.

**How it showed.** Calls came at three times a shard's pace. Of those from 30 to 40 s, one seed of twelve served 73, where the script asks for over 90.
The others served 97 to 148. Nearly all the rest got their 503 before generating.

**Cause.** Calls are admitted for several seconds before any row shows the jam, and their backlog takes about 30 s to store.

**Fixed** by [admitting calls at the leader](../admission.md), which ends the first backlog within 20 s. The rest of this entry is about the quota that it replaced.

Shrinking the quota by 0.75 for each row, and not by 0.5, left two of the twelve seeds short. [A floor for the quota](../flow-control.md) did not help either.

In 16 further seeds the shard delivered 50 to 63 replies in every 5 s, so it never idled, and admitted almost none from 20 to 30 s. Admitting more then means refusing sooner at first,
when a jam still looks like a burst, which must get no 503.

**What failed.** Four more changes were built. Each cell is the fewest calls served in any seed, of those that came in that time, where the shard's pace is about 115.

| Rule | Seeds | 30 to 40 s | 40 to 50 s |
| --- | --- | --- | --- |
| **The present one** | 32 | 98 | 86 |
| Admit nothing while rows wait over 11 s | 32 | 103 | 83 |
| The same, and open the quota by a tenth at most while calls are refused | 32 | 124 | 74 |
| Shrink by the share of tickets whose rows wait | 24 | 67 | Not measured |
| Shrink by 0.75, open as slowly, and refuse all that wait once one has waited in vain | 84 | 84, against 91 | Not measured |

The shard delivered as many replies under each. The quota swings about the shard's pace, so a rule that ends the first backlog sooner moves the dip.
The present rule also gave a 503 to 1.6 calls a run that had reached the model. The last rule nearly ended that, but would refuse more of a large burst.

**Test.** `tests/sim/test_overload.py`, `test_a_standing_jam`, which measures from 20 s.
