# The token crosses the network in clear by default

**Found by** a model reading the manual.

**How it showed.** A cluster made by the manual's steps for several machines took the token, rollouts' keys and replies over plain HTTP.

**Cause.** `rollbook init` made certificates for the hosts' own ports, and left `https` off unless asked.

**Fix.** A new file has `https = true` unless every host is on loopback or the operator gives `--no-https`. `init` names the file that agents must trust. The setting's own default is unchanged, so existing files keep their meaning. A file that is written by hand with no `https` is the same as an earlier release's from `init --no-https`. Refusing it, or turning TLS on, would stop such a cluster or its agents at the upgrade.

**Cost.** Agents of a new cluster need the CA, and workers spend CPU on TLS, which was not measured. The drill speaks only plain HTTP, so its cluster needs `--no-https`.

**Test.** `tests/security/test_init.py`, `test_the_token_crosses_a_network_in_clear_only_if_the_operator_says_so`.
