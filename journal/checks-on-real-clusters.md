# Checks on real clusters

An outside review found that our tests did not run what users get, and that the drill could pass while it judged little. This is what changed. [The simulator's checks](reviewing-the-checks.md) have their own account.

## The default settings

Most test clusters had `--quarantine 0`, which also turns off shedding and the handing over of leads, and two shards a host. They now have the defaults, and a test names another setting only if that is its subject.
Tests share clusters, so after each one the hosts are released, as an operator would release them. That clears the losses that the next test's faults would add to.

About 3,800 tests ran so, on ten overloaded cores. None showed a fault of the product. Five files had the old number of shards written into them.

## HTTPS

The drill must see every byte that its kernel acknowledged, and know when the kernel got it. An event loop's TLS hides the socket, so the agents keep their raw sockets and run TLS through memory.
A reply can be decrypted to its end exactly when all of its ciphertext has come, which is what the worker counts.

- A client that will never read still reads the handshake. No byte of the handshake counts as an answer.
- A request counts as written only once the handshake is over. Its wait still runs from before the connect, so a slow handshake counts against the cluster.
- A client sends no closing alert, since a killed one could not.

The example proxies speak plain HTTP, so their scenarios do too. So do the benchmarks, whose figures must compare with earlier ones.

The benchmark's saturated cluster, with connections kept alive, spent 3.9 and 4.6 ms of CPU on a call without TLS, and 4.6 and 4.6 ms with it. It shared two cores with its load on a busy machine, so that shows only that the cost is not large. Handshakes were not measured.

**With TLS a slow host was kept out later.** In the matrix's `slow-host`, which runs a host for 50 ms in each second, it took 13 to 18 s in seven runs without TLS, and 17 to 44 s in six with it. The limit is 30 s. [Its silence had ended its trial](bugs/silence-acquits-a-slow-host.md).

## A floor under what is judged

A promise used to be held if one case was judged. Now five rules count their cases: calls that waited across a reopening, tries that were called off, replies, rollouts' tokens, and rollouts' proofs.
If under 90% of one rule's cases are judged, the promise is untested and the run fails. A case that is left unjudged within 10 s of a fault counts on neither side. Nor do the rollouts whose tokens a large run leaves unread on purpose.

A request that was whole only after the prepare was sent may fall on either side, and so may a reply within a second of a retry or a cancel. Those are no cases at all, though at first they counted as judged. A reply that raced a restore is judged if the ledger had it:
without that, `commit-vs-restore` judged 83% of its replies. In 13 runs of different scenarios on overloaded cores, no rule then left more than 1% unjudged, by that first way of counting.
A later one, `nginx-hiding`, failed: it skipped the tokens of every rollout with a reply that only the proxy had got. Such a rollout is now skipped only if a sample has that reply.

**A cluster that is far overloaded does not pass.** With 2,000 rollouts and all their processes on two cores, one worker fell 5 s behind between two pauses. Eleven calls in its queue were called `missing`, by a rule that we did not change, and 1,107 cases were not judged. Every rule that we put back held.

## Faults

| It was | It is |
| --- | --- |
| `drill run --outside-faults` put every moment near a fault | The trainer probes each worker every second, and records one that is silent, refuses connections or has another process id. Only those are faults. A record of an earlier release opens with one fault that covers it |
| A fault that took no worker excused all of them | It excuses none. The cells of the matrix that stop a keeper, a disk or the control store still passed |
| Near a fault, a try and its retry could each get a call | That needs no clock, and is judged there too |

## Loosened checks

| Check | Outcome |
| --- | --- |
| A retry across two pauses was not judged | It has 30 s again |
| A failed call's wait was split by its worker's own times | Its whole wait counts again. So does that of a call with a reply, unless a pause held the reply |
| Slow calls inside a pause excused a reply after a retry or a cancel | They excuse none again |
| A retry that another worker refused unread did not count | It counts again, unless a later try took that very reply, so that the row is right |
| A worker that was late with other replies could leave one unread | It cannot |
| A worker that holds a later reply need not hold an earlier one, if the row said that it was unread | It must again, whatever the row says |
| SGLang's mask may lack tokens worth a millionth | Its source drops them as we had inferred. The recorded mask must now be exactly the one that it sent, so the allowance covers only SGLang |
| Under `exec`, a stream's exact stop was covered only above 4 KB | Streams of 0, 10 and 1,000 events are |
| Under `exec`, a held call's agent reads during the commit | One that reads only afterwards has a test again. Its call must be unconfirmed in the checkpoint, and delivered in the ledger |
| A case of `archives/test_newest.py` lost its last restore | It is back, and expects the restored checkpoint: the cluster that saved last holds the run, so its restore counts |
| Choosing by an earlier release's dates had no case | It has five. Where the upgraded cluster had restored since, the dates once decided, and the resume is now refused |
| `find_needed` had no assertion | `archives/test_needed.py` compares it with what a new cluster resumes. The old test asked only that it include that |

Three more changes had been read only by their authors.

| Change | Verdict |
| --- | --- |
| The outside harness cancels after `agent_unknown` | Looser: it took that refusal for any bare `finish` after a restore. It no longer does if the ending names every reply of an agent that was alone |
| `cluster/test_witnesses.py` | As strict. A helper moved |
| `cluster/test_hosts.py` blocks a member's client port, and not its peer port | As strict. etcd cannot start without either, and no assertion changed |

## Expected failures

Twenty-two cases outside the simulator's and the core's tests named no exception. Each was run without its mark, and failed where it was meant to. `tests/test_harness.py` refuses any mark under `tests/` that is not strict or names none.
