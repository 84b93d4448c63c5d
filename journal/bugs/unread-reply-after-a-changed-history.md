# A reply that the restored agent never read is trained on, if its harness changes the history

**Found by** a model testing checkpoints from outside, and before that by the independent check.

**How it showed.** A reply reached a frozen sandbox. The restored agent ran its tool again and went on from the reply before. The unread reply was
still trained on if the rollout had over about 140 unresolved turns, if each turn had a prefill, if `instructions` changed beside one
`previous_response_id`, if the restored agent pruned an old result, or if its first prompt was token ids.

**Cause.** "The same parent" was worked out from the hash of the whole history up to the last assistant turn. That hash covers everything that a
harness prunes, takes a prefill for the reply, and was not kept at all in long rollouts.

**Fix.** A call's mark has a *gist*: digests of its reply alone, of that reply's tool-call ids, and of the assistant turns before it. A request whose
link is unresolved is matched by its gist to the call that gave the reply, and keeps that as `Call.quote`. If no call gave it, the gist itself is
compared. Replies recur, so a call is spared if a later call of the checkpoint quoted the same reply. A prompt of ids that is too short to hold any
earlier reply counts as a first one. None of this makes a link or a proof.

**Cost.** About 25 bytes more for each call in the log, in memory and in archives, and as much again if its link is unresolved. Three short hashes for
each assistant turn that is read. Calls of earlier releases have no gist, and are compared as before. A call of ids keeps its reply's last 12 as text,
which a pruned prompt of ids is searched for. That misses a reply of under four tokens, or one whose end token the loop leaves off.

**Failed attempts.** Comparing only the last reply's digest was rejected on paper: an agent that runs one command several times would lose every turn
that followed it.

**Test.** `tests/core/test_quotes.py`, from `test_the_unread_reply_is_left_behind_and_no_other` on, and
`test_another_first_prompt_of_ids_leaves_the_first_behind`.
