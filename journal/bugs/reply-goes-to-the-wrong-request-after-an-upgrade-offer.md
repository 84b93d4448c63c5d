# After an offer to upgrade, a reply goes to the wrong request

**Found by** a model testing bad input.

**How it showed.** A request pipelined behind `Upgrade: h2c` was dropped, and the third request's reply was read as the second's.

**Cause.** aiohttp drops the bytes behind an upgrade that nobody takes up, and goes on reading.

**Fix.** The connection is closed after the answer to such a request.

**Cost.** A client that offers h2c on each new connection gets one call for each.

**Test.** `tests/front/test_port.py`, `test_a_connection_ends_after_an_offer_to_upgrade_since_what_follows_is_lost`.
