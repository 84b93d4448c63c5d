# Weight versions, updates and routed experts

**Decision:** the engine's word wins. Otherwise a request to the engine gets the trainer's version if that stayed the same
from its sending to its answer, and no version if it did not. It then keeps the first as a bound, `since`. No setting names the engine.

## No engine setting

We expected to need one. In the source of vLLM 0.36.0 and SGLang 1.0.1, each ignores unknown request fields, and no field
of an answer means different things in the two. So a request carries both spellings and the reader accepts both. Reading
it also corrected two beliefs: vLLM does report versions in a chat reply, if asked with `return_weight_versions`, and
SGLang's `weight_version` is that of the *last* token, so we take the first of its spans.

## When to read the trainer's version (argued)

| Moment | Fault |
| --- | --- |
| On completion | Tokens from old weights get the new label, and a staleness limit lets them through |
| On arrival | A call queued in a checkpoint misses the version set in that pause |
| On admission, once | A generation that was aborted and made again wholly by new weights keeps the old label |
| Before each try | Can be too old, but never too new if the trainer sets it with the engines paused |
| **Before and after each try** | Where the two differ there is no label, though the old one may have been right |

"Too old" was seen on a real vLLM 0.32. We had expected 503s during its pause, as later versions document. It held the
retry instead, and reported no version, so a version set 2 s after the pause came too late for that call. Relabelling
on completion would risk the first fault above. Nothing in such a server's answer says whether it held the request, so that call gets no label.

It lives in the run's record, which workers already follow, so a call pays nothing for it. A checkpoint takes it at the
commit, because the calls that follow a reopening are the ones that a restored run has to match. A roll takes it at the opening, and its restore
[withdraws later labels](bugs/label-reused-after-a-restored-roll.md).

## How long to retry (argued)

Three retries were spent in 1.5 s, and loading weights can take minutes. Aborts and 503s now have a budget of 300 s, half
of the SDKs' timeout. Only the waits count toward it, or a long generation would have none left when it was aborted.

## Routed experts (measured: 32,000 tokens, 1,000 of them new, 48 layers, top-8, random values)

| | Answer | Worker CPU | Row |
| --- | --- | --- | --- |
| Stored whole | 16.6 MB | | 10.5 MB |
| Cut by the worker (chat) | 16.6 MB | 60 to 79 ms | 0.34 MB |
| Skipped by the engine (token-in) | 0.7 MB | 2.2 to 3.6 ms | 0.34 MB |

In chat mode we cannot ask the engine to skip, since only its answer shows whether the prompt extends the parent's.

## A check that cost too much

Counting the prompt's ids, to compare with `usage`, took 150 of the 215 microseconds spent on a 32,000-token answer.
Packing the row knows that count already, so the check moved there, and reading fell to 52.

## The version of each kind of call

| A call that | has |
| --- | --- |
| waited at the gate in a checkpoint | the version at the reopening |
| was with the engine when the version changed | **no version** (null), since either weights may have made it. `since` is the version at its sending, which bounds its staleness |
| was aborted and went on | a version for each piece |
| was aborted and started again | that of its last start |
| is replayed | that of its generation |

`weight_version` is that of a reply's first token, and `weight_versions` has each version's range. A checkpoint keeps the version that was set at its commit, or [a roll's opening](../docs/rolling.md#weight-versions), and a
restore brings it back.

## Weights that are published during a roll

If the trainer publishes new weights during a roll, rollouts that are cut later have calls from weights that are newer than the saved ones. A restored trainer makes other weights under the same step number.
So from that restore on, those tokens have a null version, and their `since` is the version at the opening. Their logprobs stay true, and a run that never restores the roll keeps its labels.

The checkpoint's `weight_version` is the run's at the opening, and `newest_weight_version` is the run's at the commit.
A restore brings back the [version](../docs/reference/engines.md#weight-versions) of the opening. Load the saved weights into the engines before any agent resumes.
