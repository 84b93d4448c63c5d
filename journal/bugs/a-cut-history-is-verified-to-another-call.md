# A history that was cut to equal another call's is verified to that call

**Found by** a model reviewing the links. It was listed as an assumption.

**How it showed.** A harness drew "look" and "look, and I see a key", and cut the second to its first word. The link was `verified` to the first, which was trained on. If a restore had discarded the first, the agent got 410.
A sliding window over recurring replies was likewise verified to the rollout's first call.

**Cause.** The shard has only digests, so it could not tell that one reply begins with another.

**Fix.** Each reply's mark has a short sketch, from `core/shard/state/shortening.py`. A link is `ambiguous` if another reply to the same prompt could be cut to the quoted one, and such a request is not refused as discarded.
It is also `ambiguous` if the agent had already gone on from that call, and has since had the same turns at the end of a longer history. A mark, a response's id or `Rollbook-Parent` still decides.

| Option | Why not |
| --- | --- |
| Any other draw of the prompt makes it `ambiguous` | It would mask every turn of best-of-n in plain text |
| Compare the rows | The shard does not decode rows, and parallel draws are stored by different workers |
| Any longer history that ends in the same reply makes it `ambiguous` | It would mask an agent whose other thread also says "ok". Counting older replies too unlinked ordinary forks in 6 of 500 simulator seeds |

An edit other than a cut can still make one history equal another's, if the reply has no tool call. Nothing in the request shows it.

**Cost.** A sketch takes 164 bytes and about 15 µs for a reply of 1 KB. A draw that was used whole is unlinked, and masked unless it is echoed, if another draw of its prompt is over 48 bytes longer and shares all but its last sixteenth.
Testers showed four further costs in the first fix, all now gone. Draws that differed only in their closing words counted as cuts, and an owed reply as a window.
A step back after a repeated reply broke the chain of proofs, and so did two ambiguous turns in a row. An ambiguous link now proves whatever the requests of all its candidates do.

**Test.** `tests/core/test_links.py`, from `test_a_history_that_equals_one_draw_after_a_cut_is_verified_to_neither` on, and `test_a_reply_that_was_cut_to_equal_the_discarded_one_is_served`.
