# A call behind a proxy

## The problem

Our clients get no keep-alives, so that every failure has a status and a call can always move. They probe their worker instead. Behind a proxy, that proves nothing of the call: any worker may answer, and the proxy keeps the call's connection whatever has become of its other end.

## Noticing a lost call

| Option | Verdict |
| --- | --- |
| Interim responses on the call's own connection | nginx takes the first for the final one |
| Let the SDK's timeout apply | A sound stream that is longer than the timeout would fail, where a stock SDK's gets keep-alives |
| Send every long call again now and then | Each would leave an abandoned call, and upload its body again |
| **Ask any worker whether the ledger has the try open** | One read of a shard's memory, with no quorum. A stale answer costs a retry under the same key |

A client asks every 12 s, and gives a try up at the third denial in a row. The ledger may lack a call for the 30 s of its admission, so it cannot be sooner by much. Bytes that still move on the connection outweigh a denial, since a body may be slow to pass the proxy.

No answer is no denial. The sandbox's own network may be frozen, and a balancer refuses probes while a lone host drains. Then the try stays, but nothing puts the agent's timeout off.

A client whose address is one listed worker's asks nothing, so direct calls cost what they did. Each other call that waits costs a request and a read every 12 s. That was not measured under load.

## A call that is cut

To a worker, a balancer's cut looks like any client's leaving.

| Keep the generation for 10 s if | Verdict |
| --- | --- |
| The request has a proxy's headers | A tunnel adds none |
| It has been silent for about 60 s | Each balancer has its own limit |
| **It has a key, and its `from` does not show a direct connection** | A cancel under a key, by a bare SDK or behind an address translator, now costs up to 10 s more of the model |

At first any equal request could adopt such a generation, as after a pause. But the long draws are the ones that get cut, so that would have biased the samples beside it. Only a retry with the same key may, which took one more field in the ledger.

That first covered every keyed call, and so [tied a retry to a stuck generation](bugs/a-timed-out-call-was-tied-to-its-stuck-generation.md). Only the client knows who ended a try, so now its retry must say `Rollbook-Cut`. A bare SDK cannot, and draws afresh as it always did.

Such a retry also asks the first try's worker for the generation if that has frozen, and so can wait up to 5 s before it draws afresh.
