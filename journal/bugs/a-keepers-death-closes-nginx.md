# Behind the nginx example, a keeper's death fails calls

**Found by** a model checking a record of clients' requests.

**How it showed.** 60 agents used the OpenAI SDK through nginx while keepers were killed one at a time. nginx answered 503 to 413 tries, and 54 calls raised.

**Cause.** While a shard changes its leader, `/healthz` is 503 on every host for about 0.1 s. nginx counts that as a failure of each server, leaves them all out
for 2 s or more, and answers 503 itself. An SDK's three tries fit in that time.

**Fix.** When no worker is healthy, the example asks again through a second upstream that leaves nobody out, and sends the call to the first worker that answers at all.
The same run then had 4,134 calls, and no try failed.

**Cost.** Workers are listed twice. While none counts as healthy, a call makes one more check, loses 2 s for each frozen worker that it tries, and may reach a worker that
refuses it. If all are frozen, the 503 takes that long too. Nothing changes while one counts as healthy.

**What failed.** Passing the call to the second upstream with no check. It cures the keeper's death, but sends calls to frozen workers, where they hang.

**Test.** `tests/races/test_nginx.py`.
