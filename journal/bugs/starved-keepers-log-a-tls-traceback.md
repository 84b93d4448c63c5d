# Starved keepers log uvloop's "Fatal error on SSL protocol"

**Found by** two outside testers, both models.

**How it showed.** Keepers of three hosts with etcd and TLS were stopped for most of 130 s, and logged it nine times. A proxy that reset 1,101 peers' connections at random never caused it, so our first guess, a peer that goes away, was wrong.

**Cause.** If `create_connection` is cancelled in the turn in which the handshake ends, uvloop closes the socket without telling its TLS layer, which then writes the handshake's last bytes. In a keeper, only the client of etcd connects so.

**Fix.** The connection was being given up anyway, so workers and keepers leave out that one error. Shielding the connect would have needed aiohttp's private methods.

**Tests.** `security/test_peers.py`, `test_a_connect_that_is_given_up_as_its_handshake_ends_logs_nothing`.
