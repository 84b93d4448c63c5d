# A public URL with its default port gets no keep-alives

**Found by** an outside tester, a model.

**How it showed.** With `public_url = "https://lb:443"`, a stock SDK's streams got no early keep-alives, and the balancer cut every try.

**Cause.** The `Host` header was compared with the URL's text, and clients leave a default port out.

**Fix.** Both spellings count.

**Test.** `tests/cluster/test_agents_port.py`, `test_the_public_url_is_known_with_its_default_port_or_without`.
