# One model in a pool

SGLang answers whichever model a call names. So a judge's server in the list wrote samples that were labelled as the policy's, and neither the doctor nor the status noticed.

| Option | Verdict |
| --- | --- |
| Route by the call's `model` | Agents send names that no server lists, such as their own defaults |
| Compare each answer's `model` | It may only repeat the request's, and the generation is spent by then |
| Trust the first server, or most of them | Either may be the judge |
| Refuse at the start | Kept, but servers often load after the cluster starts |
| Have the watcher compare what its pings list | Chosen. A call pays nothing |

The servers must have a name in common, which allows adapters on only some. Once all have agreed, that model stays, and a server with another is barred.
Being shunned would not do, since a shunned server gets calls when no other is well. If they have never agreed, nothing says which is the policy, so all are barred.

Equal names were the first rule, and SGLang's source showed that to be wrong: it renames its model after each folder that it loads weights from. So a server keeps its
last 64 names until it goes down.
