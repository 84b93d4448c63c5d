# Half a TLS message stops an HTTPS worker

**Found by** a model testing bad input.

**How it showed.** A client sent a call and four of a key update's five bytes. When its reply was ready the worker exited.

**Cause.** Encrypting raises while a handshake message is open, and nothing between there and the worker's task caught that.

**Fix.** One method encrypts for replies, keep-alives, trailers and refusals. If it cannot, it ends that connection, and the client has left.

**Cost.** None.

**Test.** `tests/security/test_client_tls.py`, the three on a client that stalls TLS.
