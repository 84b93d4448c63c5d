# Retries with no key

**Decision:** a retry replaces only a try with a lower count, the loser gets a 503, and of equal replies that nobody quoted, the one with the
highest count is trained on. This replaces the open cases of [overtaking](overtaking.md).

## The problem

The official SDKs send a retry count and no key. The shard took any equal call for the earlier try, which went wrong in three ways.

| Case | What happened |
| --- | --- |
| Best-of-8, and a port that refuses for 0.3 s | All eight retries counted 1, and each replaced the last with a 410. 28 of 32 clients died |
| An old equal call was abandoned and never retried | It absorbed a later retry, so the try that the client had given up stayed open and was delivered. Once in 72,000 calls |
| A first try arrived after its retry | It was a second sample, and being delivered later it was the one trained on: 10 of 10 |

## Options

Eight clients with two retries each, on one shard's rules, in 500 random orders. The figure is how many end with a call.

| Tries that the blip cost each client | As it was | With the 410 made retryable | **By counts** | Requests that reach the ledger, by counts |
| --- | --- | --- | --- | --- |
| One | 1.0 | 1.0 | **8** | 8.0 |
| None or one | 4.5 | 4.5 | **8** | 11.9 |
| None, one or two | 3.3 | 3.3 | **8** | 15.5 |

A retryable error alone gains nothing: the clients replace each other until they run out. By counts, nothing replaces or overtakes the highest
count, so every client that may retry as often as the others keeps a call. The cost is in the last column, as generations that start and are stopped.

Three details are ours:

- A call that is owed or cut off matches at any count only while nobody is replaying it. Otherwise two clients on their last retry would take it from each other.
- A call that has a child is never the earlier try, since its client has plainly had it.
- An abandoned try comes before an open one, [unless it was abandoned before that began](bugs/abandoned-twin-absorbs-a-retry.md).
- A reply is ranked by the highest count that it may have reached. With the count that made the call, try 0 replayed to try 2 would lose to a stray try 1.

A client that always sends the count 1 loses its protection, which is why this was turned down before. No SDK that we know does that, and eight
clients of the official one are common.

## The reply that was sent after it was called off

A [run at 40,000 rollouts](separate-machines.md) had one request that was sent during a reopening, given up 30 ms later, and answered after 3.2 s.
Its record is lost, so this cannot be proved, but the old code had three ways to do exactly that.

1. A busy worker parsed retries before first tries. The first try then looked like a new sample. At a reopening, workers are at their busiest, and
   requests waited seconds to be parsed. Staged on one worker with no fault, 20 of 20 first tries were answered.
2. The abandoned twin above, which needs an earlier equal request that was given up and not retried.
3. The first try waited on a busy worker while its retry arrived through another. With the count 0 and no key, it then ran beside its own open retry.

Running the old release at 40,000 rollouts again, as a baseline, gave the same violation once in 705,780 replies, and this time we kept the record. It was the third way. The first
try took 3.2 s to reach the model, and its client retried after 3.0 s. Its reply was held and delivered, while that retry stayed open until a second retry replaced it.

The lost case was given up after only 30 ms, at a reopening, which fits the first way or the third. So we take this kind as the explanation. All three are closed: a worker keeps a rollout's
order, counts choose the earlier try, and a try gets `overtaken` while a higher one is open. A try that is held up
on *another* worker until its retry has been answered is the next section's.

## A try that comes after its retry's answer

It looks like a second sample. But a sample's client is there to retry and a late try's is not, so turning both away costs a retry and no row.

The same traffic went through one shard's rules, 40,000 samples for each cell. Clients have two retries. Each try has a 1% chance of one of six faults: it is lost, is late,
fails in the engine, times out with its socket open, is delivered and not read, or is cancelled and begun again from 0. A cell has unseen rows / shared replies / clients with no reply.

| Rule | One sample | Eight at once | Eight in a row | 100 in a row |
| --- | --- | --- | --- | --- |
| Turn it away only while the retry is open | 41 / 0 / 1 | 161 / 241 / 0 | 68 / 129 / 0 | 66 / 105 / 0 |
| Turn away every lower count | 1 / 0 / 1 | 99 / 234 / 0 | 1 / 132 / 0 | 26 / 133 / 33 |
| Only counts that were not seen, for eight more calls | 1 / 0 / 1 | 99 / 234 / 0 | 1 / 132 / 0 | 23 / 102 / 2 |
| The same, without remembering who was turned away | 1 / 0 / 1 | 99 / 242 / 0 | 1 / 408 / 0 | 14 / 3,938 / 10 |
| The same, and never replay a delivered reply | 74 / 0 / 1 | 110 / 0 / 0 | 71 / 0 / 0 | 87 / 0 / 2 |

That rule added no request for one sample, and 2 to 3% for samples in a row. With faults in 10% of tries, one sample had 53 unseen rows where it had 653, and as many clients with
no reply. Eight in a row then had 180 where they had 755, but 172 clients ran out of retries where 23 did.

## A retry among several open tries

**Decision:** a reply that nobody saw is worse than a wasted retry. So a retry ends every open try that may be its own, and a try that never came is watched for as long as the rollout lasts.

Only a 503 shows which tries still have a client. Drawing them all again would keep the short replies and redraw the long, so their generations are kept and the retries
[adopt](adoption.md) them. Among delivered replies, the retry gets the one that was delivered last.

`python -m tests.core.measure_repeats` sends 40,000 samples for each cell, from clients with two retries. Each try has a 1% chance of one of eight faults. A cell has unseen rows /
shared replies / clients with no reply, and then the change in the mean length of replies. Its noise is about 0.5%.

| Rule | One sample | Eight at once | 64 at once | Eight in a row | 100 in a row |
| --- | --- | --- | --- | --- | --- |
| End the latest try, and watch for eight calls | 1 / 0 / 0, +0.7% | 75 / 167 / 0, -1.1% | 80 / 164 / 1, -1.9% | 0 / 92 / 0, +0.4% | 22 / 99 / 0, -0.1% |
| **End all, unless one was abandoned, and watch for ever** | 1 / 0 / 0, +0.7% | 28 / 97 / 0, -0.7% | 47 / 138 / 10, -1.0% | 0 / 92 / 0, +0.4% | 8 / 114 / 3, +0.4% |
| End all, even if one was abandoned | The same | 28 / 97 / 0, -0.6% | 45 / 139 / 20, -1.0% | The same | The same |

The cost is retries. Eight at once make 1.03 requests each where they made 1.02, 64 at once 1.22, and 100 in a row 1.19 where they made 1.04. No client's last try is ever ended
or turned away, but a client that has spent a retry has one fewer for a fault of its own.

With faults in 10% of tries, eight at once have 446 / 738 / 180 where they had 732 / 1,233 / 74. 64 at once have 1,235 / 626 / 1,494 where they had 1,153 / 676 / 418, so there the rule
gains nothing but that replies are 1.9% short where they were 21%. 100 in a row have 729 / 620 / 468 where they had 680 / 596 / 217. Such clients need keys.

The last row was not taken. Nearly every abandoned try is followed by its own retry, so it doubles the clients with no reply and spares almost no row.

## Sparing the other clients' retries

**Decision:** the rule stays. Each rule that leaves far fewer clients with no reply pays for it in rows that nobody saw.

The same program sent 19,200 samples for each cell. The first column has the traffic of `measure_repeats 0.08 lost`. A cell has unseen rows / shared replies / clients with no reply.

| Rule | 32 at once, 8% lost | Eight at once, 1% faults | 64 at once, 1% | 32 at once, 10% |
| --- | --- | --- | --- | --- |
| **End all** | 0 / 737 / 933 | 12 / 39 / 0 | 23 / 69 / 2 | 501 / 405 / 474 |
| 1. End only the latest, and adopt its generation | 0 / 428 / 425 | 16 / 57 / 0 | 34 / 66 / 0 | 538 / 299 / 198 |
| 2. A first retry ends all, and a later one the latest | 0 / 875 / 619 | 12 / 39 / 0 | 25 / 71 / 1 | 513 / 439 / 309 |
| 3. A first retry ends all, and a later one none of several | 0 / 362 / 188 | 12 / 37 / 0 | 27 / 58 / 0 | 518 / 236 / 105 |
| 4. An abandoned try of any lower count comes before the open ones | 0 / 599 / 888 | 12 / 39 / 0 | 23 / 68 / 2 | 499 / 365 / 452 |
| 5. The retry of a try that was turned away ends none | 0 / 741 / 932 | 12 / 39 / 0 | 23 / 69 / 2 | 508 / 410 / 445 |
| 4 and 5 | 0 / 599 / 794 | 12 / 39 / 0 | 23 / 68 / 2 | 501 / 369 / 404 |
| 2, 4 and 5 | 0 / 725 / 454 | 12 / 39 / 0 | 25 / 70 / 1 | 512 / 413 / 250 |

Replies in the first column were 5.5% short under the present rule, and 3.2% to 5.5% under the others.

Rule 3 looks best only because these faults are independent. When eight clients all time out twice with their sockets open, as behind a proxy with a slow model, it leaves
all eight second tries to become rows. The present rule leaves none.

Rules 4 and 5 together spare 15% of those clients, and added no unseen row here. They were left out because each is one more way for a retry to miss its own open try:
after a client has left for good, and after a try that really was late.

Not built: a 307 to the same route would show which tries still have a client, and spend no retry. It needs a mark in the URL, and clients that follow redirects.

## The rules in full

For a request with a key, the earlier call is the one with that key, unless that has since been replayed to a request without it. Another key's
call is replayed to it only after a restore, since a restored agent may have drawn its keys afresh, and never once it is acked. With no key, nothing says
which client a retry is from. But one client's retry count only rises, so the counts decide:

1. A call that is in doubt, cut off, owed, or restored with no child matches at any count, unless another request is replaying it.
   One that is merely restored gives way to one whose replay a lower count has claimed or taken.
2. Otherwise the earlier call is one that has a lower count, has no child, ack or receipt, and has not been replaced. One whose count is exactly one lower
   is preferred, and among those an abandoned one, then an open one, and then the one delivered last. An open one comes before an abandoned one that has a key, or was abandoned before a later equal call arrived.
   If it is an open one, the other open ones with no key end too, since any of them may be the client's own. Streams that have had a keep-alive are spared that. A replay raises a call's count to its request's.
3. With none, the request is a new call. So equal requests with equal counts never disturb each other.

The repeat of a request that was still unanswered in the restored checkpoint is not replayed another key's reply, or a proven one.

An earlier call is not replayed if the new request has a parent and that call had another, or none that matched. Such a call
came from another client, such as an agent of a lost cluster that nobody stopped, and a replay would give the new request the wrong link.

A worker takes a rollout's requests to the ledger in the order in which they reached its host. A retry can still overtake an earlier try that
is slow to upload, or that went to another worker. The late try must not then replace its own retry. So a request that states its retry count gets 503 `overtaken`, and makes no call, in three cases:

- An equal request with a higher count is open and unsent. If the late one has a key, the other must have the same key.
- Neither has a key, and an equal call was made by a retry whose try with this count has not been seen, or was replayed to a higher count. Once eight more equal calls have
  been made, the retry of a request that was turned away is let through.
- The late one is a marked retry, and an equal request with a higher count has taken a reply that already has a child.

A new sample, or a loop around the SDK, counts from 0 again, so it may get `overtaken` until its count catches up. It is then a new call, and is not replayed a delivered reply.
A restore resets the counts for these purposes.

A retry may replace another client's equal request. That client gets a 503, and its SDK tries again. Clients that allow the same number of
retries all get a reply, since nothing replaces or overtakes the highest count. But each is left with fewer retries for faults of its own. If the retry is taken for that of a client which has left, or has had its reply, its own earlier
try may become a row through a socket that stayed open.

## Repeated requests and adoption, in detail

| Earlier call | Marked retry | Unmarked repeat |
| --- | --- | --- |
| Open, with nothing sent | Replaces it. The earlier connection gets 503 `call_replaced` at once, or 410 if the retry has its key and a higher count | New call |

A request that has a parent is never replayed a call that had another. A call is replayed to another key only after a restore, since a restored agent may have drawn its keys afresh, and never once it is acked.

A try that arrives after its own retry gets 503 `overtaken`, and makes no call. A loop around the SDK counts from 0 again, so it may get that too until its count catches up.

Without a key, nothing says which client a retry is from, and only the retry counts decide. Equal requests with equal counts never disturb each other, but three mix-ups remain:

- **A late try that states no count** is a second sample. If its socket takes the reply, the row is `delivered` and in checkpoints, though it is [not trained on](../docs/reference/samples.md#proofs).
- **A retry may replace another client's equal request.** That client gets a 503, and uses one of its own retries.
- **A retry may be replayed another client's reply,** if that has no child, ack or receipt yet. The two then have one sample between them.

A snapshot may drop an agent's connection. So if a call is abandoned in a pause or a hold with nothing sent, its generation goes on.
The next equal request with the same parent *adopts* it, on any worker, marked as a retry or not.

- Ask within 10 s of the reopening or the release. After that the generation stops, as it does at an `abandon`, an ending or a restore.
- The adopter is a new call, with a new id, in the epoch in which it is delivered. The old call stays `abandoned`, so the checkpoint has neither.
- Its tokens, logprobs, weight versions and span fields are those of the generation.
- If the generation fails, or its worker dies or is silent for 5 s, the new call goes on from its [saved tokens](../docs/reference/saved-tokens.md). With none, it adds one to its `restarts`.

A generation that waits still counts against [its worker's limits](../docs/reference/limits.md). `explain` shows the old call as `orphaned` and the new one as `adopted`.
