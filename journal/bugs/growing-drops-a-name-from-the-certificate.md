# Growing from one machine dropped the agents' address from the certificate

**Found by** an outside tester, a model, on real hosts.

**How it showed.** `host add --address` on a cluster of `up --listen ADDRESS --tls` gave the host another address and a new certificate. Every running agent then failed its TLS check.

**Cause.** A new certificate named only what the new file did.

**Fix.** It also keeps the names of the one that it replaces.

**Test.** `tests/security/test_init.py`, `test_a_new_certificate_keeps_the_names_that_running_agents_may_use`.
