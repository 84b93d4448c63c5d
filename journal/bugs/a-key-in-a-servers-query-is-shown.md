# A key in a model server's query is shown to viewers

**Found by** a model testing bad input and limits from outside.

**How it showed.** It was in the status, the metrics, the page and the output of `up`, and was never sent to the server.

**Cause.** Only `PUT /v1/engines` refused a query, and `public_url` kept it.

**Fix.** The file and the options refuse it too, without showing it.

**Test.** `tests/engines/test_server_urls.py`.
