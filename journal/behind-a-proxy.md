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
