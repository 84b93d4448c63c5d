# After two blips, a cut-off host takes 20 s to stand aside

An outside tester, a model, found it on the real programs. It is open.

**How it showed.** A switch dropped everything for 1.5 s, twice. After 10 s of calm, or 25 s, one host's large packets were dropped. It stood aside after 19.6 s, where the bound is 5 s. Meanwhile two checkpoints were refused, and sound hosts' calls waited 9 s. One blip did not do it.

**The cause.** It came with [the fix for overloads](an-overload-makes-sound-hosts-stand-aside.md), before which it took 1.8 s. `Reach._note` waits 80 ticks in place of 7 while `Losses.are_shared`. Two blips are two losses on every link, so every witness reports itself lossy until they leave its last 32 rounds. `are_shared` then lasts 64 rounds more. Only rounds that get through count, so it outlasts the trouble and cannot end during a cut.

**The fix to try.** It is untried. Count in ticks, and require fresh losses: a witness reports shared trouble only if it has lost a packet with each of its own witnesses in the last few seconds. Grant the long wait only if such a report came just before the knocks began to fail. `a_queue_is_full_for_seconds_while_every_link_loses_packets` in `tests/sim/test_unfit_hosts.py` must still pass.

**The test.** `tests/sim/test_blips.py` is expected to fail. Its blips drop only large packets, and the host then takes 19.7 s, against 1.7 s with no blip. The simulator's whole cuts did not show it.
