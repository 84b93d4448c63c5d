# Thousands of requests at once starve `AsyncRollbook` on a healthy cluster

**Found by** a model testing the Python clients from outside.

**How it showed.** A `gather` of 4,000 cancels under 1,024 descriptors ended with over half of them `Unavailable`.

**Cause.** Nothing bounded the requests under way, and each had its own probes. A probe that failed for lack of a descriptor, or on the overloaded
loop, cancelled its request as if the worker were silent.

**Fix.** Each kind of request has 64 places on an event loop, taken for one try at a time. Waiting uses up the timeout only while none is answered. A
probe's local errors do not count.

**Cost.** At most 64 requests of a kind at once, outside a roll's `each`. In a long queue a request can outlast `timeout_s`.

**Test.** `tests/client/test_client.py`, `test_thousands_of_requests_at_once_need_few_descriptors`.
