# A bad cable refuses every checkpoint

**Found by** an outside tester, a model, on real processes.

**How it showed.** One host of three dropped 35% of the large packets to it. It kept its leads, every checkpoint was refused, and sound hosts' calls waited up to 53 s.

**Cause.** A knock had a second for one packet, which is time for three tries, and one success cleared the count of failures. Pings and heartbeats are small.

**Fix.** A knock says whether the kernel had to send anything again. A process [stands aside](../unfit-hosts.md) if that is common with both witnesses, and they have sound links of their own.

**Test.** In `tests/sim/test_unfit_hosts.py`, `a_host_loses_a_third_of_the_large_packets_to_it`, its twin for the other direction, and `every_link_loses_packets`. Also `test_a_knock_says_that_its_packet_had_to_be_sent_again`.
