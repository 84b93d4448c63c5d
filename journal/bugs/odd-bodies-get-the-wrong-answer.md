# A malformed chunk, gzip of two members, and a weight version of 4,000 digits

**Found by** a model testing limits from outside.

**How it showed.** The chunk waited 60 s for a 408, the gzip body got 400 though it is valid, and the version was accepted, to be stored with every call.

**Cause.** aiohttp queues a parser's error as the next request, and does not tell the body's reader. Only one gzip member was read. The limit of 200 characters
was on text alone.

**Fix.** The reader of a chunked body looks for that queued error twice a second, and answers 400. Up to 10,000 members are read. An integer version has the
same limit as text.

**Cost.** It reads a private attribute of aiohttp, which the test covers.

**Test.** `tests/front/test_limits.py`, `test_a_malformed_chunk_gets_a_400_and_no_wait_for_more`, `test_a_gzip_body_may_have_several_members` and
`test_a_weight_version_is_no_longer_as_a_number_than_as_text`.
