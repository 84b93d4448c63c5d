# `exec` garbles a long stream behind a proxy that compresses

**Found by** an outside tester, a model.

**How it showed.** Behind HAProxy with gzip, an agent got compressed bytes as the events of a stream that took over 30 s. It died, and its call was a row.

**Cause.** The relay passed `Accept-Encoding` on, and then joined the body to a head of its own.

**Fix.** It asks for no compression, like the HTTP client.

**Test.** `agent/test_moving.py`, `test_no_proxy_is_asked_to_compress`, for both clients.
