# Hosts with IPv6 addresses listen on IPv4 alone

**Found by** an outside tester, a model.

**How it showed.** `init` took an IPv6 address and the doctor passed it, but nothing could reach the node.

**Cause.** `listen` was `0.0.0.0` whatever the hosts' addresses.

**Fix.** If any host's address is IPv6, that value stands for `::`. A name that has only an IPv6 address still needs `listen = "::"`.

**Test.** `tests/cluster/test_agents_port.py`, `test_a_host_listens_on_the_family_of_the_clusters_addresses`.
