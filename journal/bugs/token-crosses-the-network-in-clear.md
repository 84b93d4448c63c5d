# The token crosses the network in clear by default

**Found by** a model reading the manual.

**How it showed.** A cluster made by the manual's steps for several machines took the token, rollouts' keys and replies over plain HTTP.

**Cause.** `rollbook init` made certificates for the hosts' own ports, and left `https` off unless asked.

**Fix.** A new file has `https = true` unless every host is on loopback or the operator gives `--no-https`. `init` names the file that agents must trust.

At first that left a file which was written by hand in clear, since it is the same as an earlier release's from `init --no-https`. Now such a file gets `https = true` when `init` gives it its first certificates: without those it cannot have run off loopback.
Any other file off loopback that does not choose is refused, with both lines in the message. `--no-https` writes its choice.

**Rejected.** Turning TLS on for those: the hosts would start, and every agent would fail. Sparing hosts that have data: the refusal would come when a disk is replaced, and a deleted line would turn TLS off in silence.

**Cost.** A cluster in clear needs one line at its upgrade. Agents of a new cluster need the CA, and workers spend CPU on TLS, [which was measured only roughly](../checks-on-real-clusters.md#https).

**Test.** `tests/security/test_init.py`, `test_the_token_crosses_a_network_in_clear_only_if_the_operator_says_so` and the two after it.
