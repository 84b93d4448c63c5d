# Safe answers to runs that look the same

**Decision:** where two runs send the ledger the same, give an answer that is right in both, unless it takes a reply that a plain client read from a checkpoint, breaks its first link after a restore, or masks ordinary agents' main lines.

## The problem

Such pairs had been listed as assumptions. But an unresolved link, an unconfirmed call, a masked reply or a refusal is often right in both runs. So each was tried again.
These now have such an answer: [a redone turn](bugs/verified-to-an-equal-call.md), [a cut history](bugs/a-cut-history-is-verified-to-another-call.md), [a second sample](bugs/a-second-sample-discards-the-first.md),
[an owed reply](bugs/an-old-agents-quote-takes-an-owed-reply.md), [`unproven=train`](bugs/unproven-replies-of-an-old-agent.md) and [parallel samples](bugs/parallel-samples-share-a-reply.md).

The ten sessions of four real agents in `tests/clients/test_agents.py` pass before and after. They assert the exact replies that are trained on, and the places where samples split, so neither changed.

## Equal requests with no key

This is the traffic of `tests/core/measure_repeats.py`, with 16,000 samples in a cell and a fault in 1% of tries. A cell has rows that nobody saw / shared replies / clients with no reply.

| Rule for a retry | One | 8 at once | 64 at once | 8 in a row | Read, but unconfirmed |
| --- | --- | --- | --- | --- | --- |
| As it was | 0 / 0 / 0 | 9 / 32 / 0 | 20 / 58 / 2 | 0 / 38 / 0 | 0 |
| End every open try, even if one was abandoned | 0 / 0 / 0 | 9 / 33 / 0 | 18 / 55 / 6 | 0 / 38 / 0 | 0 |
| End none of several, and name them unconfirmed | 0 / 0 / 0 | 16 / 1 / 0 | 10 / 0 / 0 | 0 / 38 / 0 | 522 at 8, and 4,005 at 64 |
| Never replay a delivered reply | 19 / 0 / 0 | 21 / 0 / 0 | 23 / 0 / 2 | 28 / 0 / 0 | 0 |
| Not if there is any other equal call | 0 / 0 / 0 | 21 / 0 / 0 | 23 / 0 / 2 | 25 / 6 / 0 | 0 |
| **Not if one was open beside it** | 0 / 0 / 0 | 21 / 0 / 0 | 23 / 0 / 2 | 0 / 37 / 0 | 0 |

The third row would spare other clients their retries and their streams. But it takes up to a quarter of the replies that were read out of a checkpoint's rows, until each is quoted or acked.
For one client, a reply that it gave up and a reply that another read are the same bytes, so one of the two counts must be above 0 unless the read reply is taken back too.

### A redirect in place of the 503

A client that follows a 307 to its own URL is still there, and spends no retry. [A prototype](patches/redirect-doubtful-tries.patch) has the ledger's half: the new request names the try that it resumes. The traffic is the same, and every client follows.

| Rule | 8 at once | 64 at once | 8 in a row | Requests a sample, at 64 |
| --- | --- | --- | --- | --- |
| 503 | 21 / 0 / 0 | 23 / 0 / 2 | 0 / 37 / 0 | 1.21 |
| Redirect those tries | 35 / 0 / 0 | 41 / 0 / 0 | 0 / 38 / 0 | 1.23 |
| And watch for a late try, if the one that a retry took comes back | 21 / 0 / 0 | 24 / 0 / 0 | 0 / 38 / 0 | 1.23 |
| And redirect every try that a retry may be of, or that may be late | 22 / 0 / 0 | 20 / 0 / 0 | 0 / 38 / 0 | 1.35 |

- **It ends no wrong answer.** Rows that nobody saw and shared replies stay as they were.
- **The last rule breaks checkpoints.** A paused sandbox follows nothing. With eight equal replies held, one dropped connection and its retry took all seven others out of the checkpoint. Today it holds them.
- **A stream that has begun** has had its status, so it cannot be redirected. Ending it kills another client's agent in one run, and sparing it makes a row of a given-up try in the other.
- **A try with no count** comes from a client such as httpx or urllib, which takes a 307 for a final error.
- **It does spare other clients' retries:** 2 clients of 16,000 had no reply, and now none. That part is not built. It would change a documented status, only for SDKs that connect directly, and the workers, the simulator and both checkers would have to know two tries with one count.

## What stays an assumption

| Case | The safe answer | Why not |
| --- | --- | --- |
| A kernel acknowledges a reply that its agent never reads | Name every reply unconfirmed until it is proven | A stock SDK that read it sends nothing until its tool has run. So each checkpoint would lack every such agent's last reply, and all held ones |
| A given-up try with no key and no count comes late | The same, for equal requests | A plain client's second sample is that very request |
| A late retry comes just as a sample that was turned away is due back | Turn it away too | The sample then has no retry left, for as long as its prompt is asked |
| A reply is sent before a pause and at its end, and no socket shows which arrived | Name it unconfirmed | It is a row in both runs, and only its `kind` may be wrong. Unconfirmed, it would not be replayed to the agent that lacks it |
| `"latest"` is a given-up request that came after an unrelated call | Refuse whenever the reply before the last is unproven | Every agent whose last turn follows a sub-agent, a title or a simulated user would lose that turn. In 400 seeds, refusals went from 14 to 17, against the next row |
| The same | Refuse only if the last request shows no reply | Built, and undone. A tester's agent waited for a title and then asked for its one answer. That was masked, which stopped its job. Another's 50 sliding-window agents, of 800, were refused too |
| An agent starts afresh after a restore, and its earlier reply was acked | Mask an ack from before the restore, unless the new agent shows some reply of its snapshot | Built. It masked true acks in 53 tests, among them 14 of the property that every reply with a proof is trained on. An agent that compacts or makes each step a fresh prompt shows none |
| With no `last_call`, an old agent earns the reward | Mask the new agent | That is every restored rollout that is cancelled, or whose agent keeps no ids. An ending can now [name the key](bugs/an-ending-cannot-say-whose-reward-it-has.md) |
| A clone shares a key, or an agent goes back by itself | Mask all but the branch of `last_call` | That masks tree searches, sub-agents and all before a compaction. A false word of the trainer's shows in no request |
| After a load, an old agent is past the checkpoint | Refuse other clusters' keys | Every memory image has such a key, and would stop at its first call. A choice on `restore` could not be the default for that reason, and a new key already has that effect |
| The same | Refuse only a history that goes on from the checkpoint with a reply that no call gave | The archive was written before that reply, so to this cluster it is any text. A restored harness that writes a turn itself, or has it from another model, sends the same bytes and would die. Served, the old agent's link is `unresolved`, its rows are calls that it did get, and they are masked |
| An agent outlives two restores, and quotes a twin of the checkpoint's last call | `ambiguous` | The checkpoint's memory image has the same key and the same history, so its first request is those very bytes. It must be `verified`, and the other must not. Whichever comes first can be either |
| An old agent with a shared key quotes a held reply, and the restored one asks for it again | Replay it | One agent that quotes it and draws a second sample sends the same, and would get one reply twice. A refusal ends the agent in both runs. With a new reply, each row was read by somebody |
| An old agent with a shared key quotes its twin of a redone turn that was lost | Leave that unconfirmed | [Built, and undone](bugs/a-quoted-redone-turn-is-no-row.md). It took replies that memory images had read |

## Each pair of runs

In each row, two runs look the same to any server, and need different answers. rollbook answers as the first needs. Each test, under `tests/`, plays the second run and is expected to fail.
[`core/test_look_alikes.py`](../tests/core/test_look_alikes.py) plays both runs for `"latest"` and for acks.

### A socket speaks for its agent

An extra row from these cases has no [proof](../docs/reference/samples.md), so by default it is not trained on.

| Taken to be | Looks the same | Then | Remedy | Tests |
| --- | --- | --- | --- | --- |
| The agent reads its reply, and leaves | Its kernel or a proxy acknowledges every byte, and it leaves without reading | An unread reply is `delivered` | Connect directly, and train only on proof | `test_a_client_that_resets_is_in_a_checkpoint_only_if_it_read_its_reply`, `test_a_slow_client_is_in_a_checkpoint_only_if_it_takes_its_reply` |
| A reply that left before a pause has arrived, or is lost | The network or a proxy keeps it for seconds | It arrives in the pause | Connect directly. The checkpoint then names it as unconfirmed | `test_a_reply_that_the_network_kept_does_not_arrive_in_a_pause`, `test_the_end_of_a_reply_does_not_reach_a_slow_client_in_a_pause` |

### The last request to arrive was the last sent

| Taken to be | Looks the same | Then | Remedy | Tests |
| --- | --- | --- | --- | --- |
| An agent makes two calls in turn, of which the second does not quote the first, and exits | It gave one up and then read the other. The first reaches the ledger once that reply is cleared to be sent, with its socket open, and [no worker reports an overlap](proofs.md) | `"latest"` trains on the unread reply | Give `last_call` an id | `test_latest_is_not_a_late_request_beside_an_unrelated_call` |

### Equal requests say whose they are

The remedy for all of these is an `Idempotency-Key`, which [rollbook's HTTP client and `rollbook exec`](../docs/failover.md) send. A `seed` for each sample also ends all but the first.

| Taken to be | Looks the same | Then | Tests |
| --- | --- | --- | --- |
| A request with no retry count is a second sample | It is a try that was given up, and comes late with its socket open | A row that no agent saw | `test_a_stale_request_with_no_key_and_no_count_adds_no_row` |
| A retry is that of a sample which was just turned away | It is a late try of a client that was answered over eight equal calls ago | The same | `test_a_late_retry_makes_no_call_while_a_sample_that_was_turned_away_has_yet_to_come_back` |
| A retry is that of the client which left, or of the latest open stream | It is another client's, whose first try still looks open | The same | `test_a_retry_ends_its_own_try_though_another_client_has_left_for_good`, `test_a_retry_ends_its_own_stream_that_has_begun_beside_a_later_one` |
| A client gave up as its reply came, and retries | Another client's first try never arrived, no equal call was open beside that reply, and it retries | Two samples share a reply | `test_a_retry_whose_first_try_was_lost_is_not_replayed_another_clients_reply` |
| A reply's first send is lost, and its replay at the reopening is read | The first is read, its acknowledgement is lost, and the replay goes to an equal request | The row is `held`, though its agent had it | `test_a_reply_that_was_sent_twice_has_the_kind_of_the_send_that_arrived` |

### Equal replies are interchangeable

Two calls have the very same prompt and reply, so a quote fits both. Either gives a sample the same tokens.

| Taken to be | Looks the same | Then | Remedy | Tests |
| --- | --- | --- | --- | --- |
| One client resets with its reply unread, and the other goes on | The one that reset had read it, and goes on | A reply that was read stays unconfirmed | Send [receipts](../docs/failover.md#receipts), or ack it | `test_a_quote_makes_a_row_of_the_one_of_two_equal_replies_that_was_read` |
| A memory image does a turn again, reads the same reply with no acknowledgement, and quotes it | That reply is lost, and the old agent, which has the same key, quotes its own | The lost reply is a row. The link is `ambiguous` | Stop old agents, or give new ones new keys | `test_a_redone_turn_in_doubt_is_a_row_just_if_its_own_client_quotes_it` |
| A restored agent quotes a reply from its snapshot | An agent that has outlived two restores quotes an equal one that the first discarded | Its link is `verified` to the checkpoint's call | Stop old agents, or put the timeline in the URL | `test_a_first_link_after_a_second_restore_names_the_lookalike_that_its_agent_had` |

### A history that equals a call's is a quote of it

A mark in a tool call's id tells these apart. Otherwise send `Rollbook-Parent`.

| Taken to be | Looks the same | Then | Tests |
| --- | --- | --- | --- |
| The agent goes on from that call | An edit other than a cut has made its history equal that call's whole prompt and reply | The link is `verified`, and that reply is trained on | `test_a_history_that_was_rewritten_to_equal_another_draw_is_not_verified_to_it` |
| The agent read the shorter of two draws, with no acknowledgement | That one was lost, and it cut the longer to the same text | The lost reply is a row, though masked | `test_a_draw_in_doubt_with_which_a_longer_one_begins_is_a_row_just_if_it_was_read` |

### A prompt of token ids may hide a later reply

| Taken to be | Looks the same | Then | Remedy | Tests |
| --- | --- | --- | --- | --- |
| A restored agent has an unconfirmed reply, and has pruned the turn before it | It lacks that reply, and its tool now prints something else | The link is `unresolved`, and the sample splits | Send `Rollbook-Parent` | `test_ids_beside_an_unconfirmed_call_are_verified_just_if_their_agent_lacks_it` |

### Old agents are stopped, or say so

| Taken to be | Looks the same | Then | Remedy | Tests |
| --- | --- | --- | --- | --- |
| After a load from an archive, a restored harness adds a model's turn of its own | An old agent quotes a reply from after the checkpoint, which this cluster never saw | Its calls are rows, with no proof | Stop it, or put the timeline in its URL | `test_an_old_agent_that_is_past_the_checkpoint_is_turned_away_by_a_new_cluster` |
| With no `last_call` or `key`, the new agent earns the reward | An old one does, and no ack shows it | The new agent's replies are trained on | Stop old agents, or give the ending a `key` or an id as `last_call` | `test_with_no_last_call_the_new_agent_counts_just_if_it_is_rewarded` |
| An unconfirmed reply is acked, and replayed only to an old key, which earns the reward | The new agent's snapshot has it, and that agent earns the reward | The new agent's later replies are left out | Stop old agents, or give the ending a `key` or an id as `last_call` | `test_an_ack_of_an_unconfirmed_reply_counts_the_new_agent_just_if_it_is_rewarded` |
| An acked reply was sent to both agents since the restore, or before the pause and after it. The old one used it, and earns the reward | The new one used it, has not sent it back, and earns the reward. A receipt shows no use | The new agent's later replies are left out | Stop old agents, or give the ending a `key` or an id as `last_call` | `test_an_ack_of_a_reply_that_both_were_sent_counts_the_new_agent_just_if_it_is_rewarded` |
| A held reply was also sent before the pause. The restored agent quotes it, and draws a second sample | An old agent with the same key quotes it, and the restored one, which lacks it, asks again | It gets a new reply, and both are rows | Stop old agents, or give the new one a new key | `test_a_held_reply_that_was_sent_before_stays_owed_if_an_old_agent_quotes_it` |

### Trainers and operators mean what arrives

| Taken to be | Looks the same | Then | Remedy | Tests |
| --- | --- | --- | --- | --- |
| One agent searches a tree, or has a sub-agent | A clone shares its key, or it went back by itself | Replies that the other branch quoted are trained on | Rewind a rollout whose sandbox goes back, and give a clone its own | `test_a_second_branch_is_trained_on_just_if_it_is_the_rewarded_agents` |
| An agent whose reply was acked is restored, and goes on with a fresh prompt | It is started afresh, or from an older snapshot | The acked reply is trained on | Cancel a rollout that lacks its snapshot, or ack only in `finish` | `test_an_acked_reply_is_not_trained_on_once_its_agent_has_started_afresh` |

### Disks keep what they have synced

| Taken to be | Looks the same | Then | Remedy | Tests |
| --- | --- | --- | --- | --- |
| Two hosts lose power just before some entries, while the third copy lags | They confirm those entries, both disks lose only that last second, and no worker that was told of them answers during the takeover | Those calls are lost with no stall. A checkpoint that has them fails its digest when read or restored | Use disks that honour syncs | `test_two_disks_that_lose_only_their_last_moment_stall` |
