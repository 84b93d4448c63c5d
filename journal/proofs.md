# Train only on proof

**Decision:** a reply is trained on only if a chain of proofs leads to it from the agent that earned the reward. Each request stores the replies that it shows
(`core/asked.py`), and samples walk back from the trainer's word (`core/shard/state/verdicts.py`).

## The problem

Under [the earlier rule](evidence.md), a reply was trained on unless a sign spoke against it. Each sign was a guess about a client, and each fix bred new bugs:
the six files that guessed grew from 343 lines to 1,398, while the known issues grew to 63. Six real coding agents in eight set-ups, on a scripted model, showed that
this was wrong by default:

| Story | Earlier rule | Prototype of this one |
| --- | --- | --- |
| Killed and cancelled in the 30th tool | A pruning SWE-agent loses 25 of 30 replies | Each loses 1 |
| Frozen while it waits, and finished with no `last_call` | 8 of 8 train on the unread reply | 0 of 8 |
| The old sandbox outlives a restore | Claude Code trains on 6 of the old agent's replies | None |

Fields that were meant for explanations had also come to decide. `arrived_in and cause != RESTORED` was read as "delivered in this timeline", so a step that was
replayed after one restore was dropped at the next. Rules now have their own fields (`as_restored`, `went_back`, `worker_lost`, `ledger_lost`, `troubled_in`).

## Options

The figures are from prototypes. Loops on the OpenAI SDK ran 45 rollouts for each story. *Opaque* loops edit replies or change a prompt of token ids.

| Option | Measured | Verdict |
| --- | --- | --- |
| More signs | 470 wrong replies in 150 random stories | No |
| Proofs: acks, quotes, [marks and echoes](marks.md) of text | None wrong, and 777 of 1,916 used replies masked. Opaque loops lose 84% | Yes |
| And echoes of token ids | None wrong, and 606 masked. Opaque loops lose 38% | Yes |
| A clean close of the socket as proof | False for 58 of 124 cancelled tasks on a direct path | No |
| A next request on the connection, or a cookie | Loses nothing with no fault, but is wrong in 45 of 45 rollouts that stop waiting for a thread | No |
| Trusting a rollout with no sign of trouble | Wrong in 45 of 45 that miss a reply | Only on request, as `unproven=train` |
| A client's list of the replies that it has read | Wrong in 45 of 45 that stop waiting: read is not used | No. So receipts prove nothing either |
| An instance id and a sequence number | Not built. A memory image copies both | No |
| The restored copy claims the rollout | Not built. The old agent can claim it first | No |

Following only a proven call's own request loses sub-agents and the threads before a compaction. So an agent's other requests count too, where no old agent can have sent
them. The first form of that had holes:

| Story | First form | Mended by | Then |
| --- | --- | --- | --- |
| Claude Code with two sub-agents, restored from memory | Loses 18 of 30 | `one_agent` on the ending, in place of a word on the restore | Loses 2 |
| An old task makes itself a new key | 5 wrong | Telling keys apart after the first life | None |
| `last_call` names the first of 20 calls | Loses 19 | No time limit in the ending's life | Loses 1 |

## What building it showed

- **A request that became no row still proves.** A checkpoint has the request of a call that is generating, but a restore or an archive drops the call. They keep it as `unkept`,
  or a cancelled rollout's samples would change at the next restore.
- **A hash match can be chance.** The guess was that only identical twins could be wrong. With three recurring replies, one of them the start of another, 21 of 900 stories
  trained on something else: an edit or a window had made the history equal to another call's. In 8 the agent had tools, and its mark now overrules such a match. The rest
  cannot be told from a quote, and are among the assumptions.
- **One such match could bring in a whole agent.** In one of those stories it hit a call of an old agent with a new key, all of whose requests then counted. Where a life has
  several keys, a quote of a likely reply now proves only its own chain.
- **One leniency stays.** A history that equals a discarded one is served if a longer one of this life ends in the same reply, as a sliding window's can. It proves nothing, and a
  refusal would end a restored agent.

## Stored data

Judged by the new rule, 555 of 565 rollouts in four old checkpoints gave other samples. Telling users to export first was the cheap way. Instead the old judge is kept
frozen in `legacy_verdicts.py`, for any view with no new request and no new ending, and only the writers of its signs are gone. `tests/storage/test_before_proofs.py` compares
nine views of a directory and an archive. The directories of five earlier commits gave the same samples too. A rollout that is live at the upgrade keeps only its quoted and acked replies.

## Tests

978 of the 1,858 cases in `tests/core` pinned the old verdicts. `test_proofs.py` replaces them with two properties over random stories, whose agents know what they used:
nothing that the rewarded agent lacked is trained on, and every reply with a proof is. `ROLLBOOK_TEST_STORIES` sets how many each kind of agent plays.
With 150, which makes 4,500 stories, each through the ledger and through archives, both held. Where replies recur, twins and chance matches are allowed. The default of 20 caught each of
nine faults that were planted in the rule. Entries under `bugs/` may name tests of the old verdicts, which are gone.

## Two stories that failed in a sweep of 2,000

- **A key that asked again kept its unconfirmed reply.** A checkpoint had the reply as unconfirmed, and the same key's next try as waiting. A waiting request is taken for another sample, so it gave up nothing.
  But an equal key is proof, and now comes first. No sample changed.
- **An acked reply was trained on after its agent had started afresh.** The simulated trainer had made its own word false. We thought of counting an earlier life's acks only with `one_agent` or a chain into that life.
  That masks the main line of every restored loop whose steps are fresh prompts, which looks the same. So it is an assumption, and the simulated trainer now starts no fresh agent after an ack, as it already chose no older disk.

## Two findings of a record under faults

**An ending erased a reply that its agent had used.** An agent that edits its replies got one as the power failed. The checkpoint kept it as unconfirmed, nothing proved it, and
`finish` discarded it. That was a guess: an ending says nothing of what its agent had. Without a restore the call stayed readable, but the next archive lacked it too.

| Option | Verdict |
| --- | --- |
| List it as `abandoned` at the ending | It would still be missing from the next checkpoint, and so from archives |
| Go on counting and listing it in every checkpoint | The count would grow for good, with nothing for the trainer to settle. A checkpoint taken during a load could not know it, since ended rollouts come last |
| Keep the flag on the call, and count it only while its rollout lives | Chosen. No stored field changes, and three special cases for ended rollouts go |

**Two links of 8,346 were `unresolved`.** The record was not kept, so the cause is inferred. A core test gives that link: a restored agent's tool prints something else, beside an unconfirmed call from the same parent.
An agent that has that reply and prunes the turn before it can send the same ids, so the link is right. The checker looked for such a sibling only among listed calls.

**`"latest"` after a late request stays an assumption.** It could be refused unless the last request shows a reply that was delivered after every unproven call arrived.
But any side call or sub-agent just before an agent's last turn would then cost it that turn, which is the one that earned the reward.

## Verdicts read only what lasts

**An ack masked the new agent's replies**, because the rule guessed the snapshot's epoch from earlier requests.

| Option | Verdict |
| --- | --- |
| Count the new agent if it asked for the acked reply too | Trained wrongly: it may have been sent nothing |
| Or if a checkpoint from before its first request has that reply | Trained wrongly: that checkpoint may follow the restore |
| Store which sockets took each reply | Not built. A socket proves nothing, so a reply that both were sent and the new agent never shows stays an assumption |
| Store the epoch of the life's checkpoint with each request, as `base` | Chosen. An ack of a reply in the snapshot, or of one that the new agent shows, says nothing against that agent. Requests with no `base` are judged as before |

Three stories still trained on the new agent's replies after an ack of a reply that only an old agent had:

| Story | Fix |
| --- | --- |
| The new agent quoted a twin of it, and was replayed its child | Such a request is `unlinked`, and shows nothing to this rule |
| It was held, and the new agent asked for it and was sent nothing. That was 2 of 6,000 random stories | A send must follow the agent's first request |
| It was held by a release that stored no requests | Only a rollout that never went back skips the rule |

An old agent that asked and was sent nothing masked the new one's replies too. A call now keeps the epochs in which it was replayed to one, as `sent_to_old`.

**A copy within one life brought in its original's later threads**, since rule 2 had no time limit there. If another sender shows an agent's reply, that agent now counts without a limit only by the last call.
A limit in every life with two senders would be simpler, but any stray old agent would then cost the new one replies.
That first rule missed a copy that shows only a replayed reply or none, and a last call that both have. So a second key is now enough for the limit, and a shared last call does not lift it.
That masks needlessly if the other key had stopped. But a copy keeps only the earliest of equal requests with no row, so a rule that read a key's last request would not last through a restore.

**A restore or an archive changed samples** in three ways. Reading each input of the rule against both copies found the last two, which 10,000 random transcripts had missed.

| Cause | Fix |
| --- | --- |
| A copy dropped a cleared `unconfirmed`, which the rule read as "was ever unconfirmed" | The call keeps `once_unconfirmed` |
| Of equal requests that became no rows, a copy kept the first that it met, which could be a late replay | It keeps the earliest |
| A likely reply that was both quoted and marked brought in its agent only if the walk met the mark first, and a copy orders requests of one tick differently | Only an ack does. Letting the mark win in any order trained on the other key's later thread |

An upgrade derives restored copies afresh, so it undoes the first cause in an old ledger too. That changed 14 of 4,564 checkpoints of random transcripts, and masked nothing.

`tests/core/test_lasting_verdicts.py` reads each checkpoint of a random transcript later, from a record, from an archive and after going back to it.

**A replay lost its `Rollbook-Parent`.** A request stores only what it shows beyond its link, but a replay's link is not stored. Its proofs are now taken against its call's link.

**`"latest"` followed only verified links** from the last request's parent. In one fresh story an agent retried, and went on by `Rollbook-Parent` in a changed history. Its first try came last, and was trained on.
Any proof now counts, from a sibling or an equal call. The step to a sibling still needs a link, or a summary of the history would cost an agent its last turn.

**`"latest"` judged overlaps only at the shard.** In seed 7016627 the late request reached its worker 8 ms before the true last reply was written, and the shard only after that reply's permission.

| Option | Result |
| --- | --- |
| Date a reply from its outcome | Not built. An agent that calls in turn can ask again before that, and would be refused |
| Compare the times of the arrival and the write | Not built. Hosts' clocks differ |
| A worker names the rollout's requests to which it has written no reply | Chosen. The shard stores those that were already permitted with the request, as `overlaps`. Only `"latest"` reads it |

This misses calls at two workers, a reply that was replayed, and all but the latest 8 unwritten requests. Those remain an assumption, like a request that comes after the write.
An agent that gives up just before a reply, leaves its socket open and asks something else is now refused, as it already was a moment earlier.

## Whose requests count

Each also makes a row of a reply that was in doubt. A request's proofs count if the request is known to be the rewarded agent's:

1. The request of a proven call counts.
2. So do the requests that the same agent made before that call was delivered, and all of them in the life in which the rollout ended. This keeps sub-agents and the threads before a compaction.
   A reply that was replayed to another agent speaks for neither. If its life has another agent, or another sender went on from one of its replies, only a last call that no other shows lifts the limit.
3. With no `last_call`, the requests of the last life that made any count, if it had just one agent.
   They do not if an ack leads to a reply that this agent may lack. It has the rows of its snapshot, the replies that it shows, and those that it alone asked for and was sent.
   An ack of an unconfirmed reply that nobody asked for again speaks of the snapshot.

Each restore or rewind begins a *life*. Requests are known to be one agent's if their key was made for that life, or their URL names the timeline and the rollout has not been rewound.
After a rollout's first life they must also have the same key. A memory image keeps its old key, so without `one_agent` only the chain from its acked calls counts.

`last_call="latest"` gets 409 `latest_unknown` and changes nothing unless the last call was delivered, its life had one agent, and no unproven call overlaps it, equals it, or goes on from its parent or an equal call. If a judge spoke last, the policy's last reply must have proof.

## The trainer's word, in full

| If | Pass |
| --- | --- |
| You know the agent's last reply | Its id as `last_call`. Nothing else proves that one, so without it a rollout of one turn gives no sample |
| The agent exited by itself, and you have no id | `last_call="latest"`. It gets 409 `latest_unknown` and changes nothing if that could be the wrong reply, as when the last calls overlapped, the last was not delivered, or two agents may have called. Then pass null |
| The loop edits replies, makes each step one fresh prompt, or uses several draws or a side call | Their ids as `used`. A loop may instead send `Rollbook-Parent: ID` with each request |
| At each restore or rewind the old agent was gone, and its copy went on from that checkpoint's snapshot | `one_agent=True`. All lives then count as one agent's. It is ignored if a life saw both an old key and a new one |

## The rule, in short

A request's proofs count only if it is known to be the rewarded agent's. Until a restore or a rewind, every request is,
unless two keys open the rollout with an equal request. Those are two agents, and only the one that `last_call` names is trained on. After a restore or a rewind, an old agent may still be calling,
so give each new agent a new key. A memory image keeps its old key, so without `one_agent` only the chain from its acked calls counts.
With no `last_call`, the new agent counts unless an ack leads to a reply that it may lack, such as one that an old agent asked for.
An ending's `key`, the API key of the agent that earned the reward, decides that instead, unless it was made for a later life than the last request's. The token and a bare key get 400 there.
