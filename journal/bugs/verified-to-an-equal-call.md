# After a restore, a link is verified to an equal call that its agent never had

**Found by** the simulator, whose oracle then excused it, and shown on real processes by a model.

**How it showed.** A request had two equal replies, and a restore discarded the second. The agent that had the second went on, and was `verified` to
the first.

**Cause.** Discarded matches were dropped whenever one present call matched.

**Fix.** A quote that was ambiguous before the restore stays so, in chat and in token ids, until this timeline has sent the surviving reply. A 410 is
impossible, since the restored agent sends the same bytes.

**A turn that is done again** and gets the same reply was first left as it was, since `ambiguous` would cost a deterministic model its links and its proofs. An old agent's quote of the discarded
reply was then verified to the new call, and made it a row even if it was lost. But the link, the fate and the proof are three answers:

| Answer | For a request that an old agent may have sent | Why that is right in both runs |
| --- | --- | --- |
| The link | `ambiguous` | It names nothing |
| The fate | A reply in doubt stays unconfirmed, unless it went to this request's key and URL | It is not, if both agents have those: [no answer is](a-quoted-redone-turn-is-no-row.md) |
| The proof | It counts | Whoever sent the request had this very prompt and reply |

A new key, a URL with the timeline, a mark or `Rollbook-Parent` still gives `verified`.
A tester found that `"latest"` knew siblings, and a restore knew quoted replies, only by verified links. Both now go by these too.

**Still open.** A restored agent's first quote is verified to its checkpoint's call, even if some older timeline had a twin of that call. The third promise needs that link.

**Cost.** With an old key or the cluster's token, the link to each redone turn of plain text that gets the same reply is `ambiguous`, and its child's row stores the whole history. That used to split the sample too. But a sample needs only tokens, which are compared, so it now goes on through such a link. It keeps only what each row adds: with whole rows, a tester's 70 turns with screenshots took 1.4 GiB. Such an agent's first link is `ambiguous` too if its parent got a twin after the checkpoint. The drill's check of links allows both.

**Test.** `tests/core/test_lookalikes.py`, `TestATurnThatIsDoneAgain`. `tests/sim/test_known_bugs.py`, `test_a_link_names_neither_of_two_equal_calls_that_its_agent_may_have`. The oracle no longer excuses a link to a redone call.
