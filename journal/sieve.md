# Passes over a request and its answer

**The problem.** Each guard against an engine's shortcoming searched the whole request for its own word or pattern. There were eight, and the ruler put a third of a call's instructions in them.

| Change | By itself |
| --- | --- |
| Settings are looked for only before the history. One native pass looks for every word that can start a control token, and patterns run only after it finds one | 18.3 to 12.0 million instructions for chat, and 20.3 to 12.7 with tools |
| The prompt's ids are found, copied and checked for white space in one pass, and logprobs are narrowed natively | A worker's CPU: +0.4, -3.0 and -5.2% |
| [Reading an answer straight into its place](patches/answer-read-into-place.patch), which lost | A further -3.8, -1.6 and -0.8% |

The last two rows are three runs of `benchmarks/beside.py rate` on a busy machine, where two copies of one commit differ by up to 4%.
Reading into place needs a second parser of heads, and stops at the body's end. A new test showed that stray bytes behind one answer then became the next call's.

A sieve may catch too much, which costs the old search. It must never pass a match, so each is tested against its patterns on random texts.

**Not built.** Searching only the turns since the bookmark would save the two passes that are left, which are 5% of the instructions. But a bookmark would then have to remember what its history had,
for each model. These prototypes each measured within the noise, in % of a call's CPU at a real rate.

| Prototype | |
| --- | --- |
| [Reading and starting a request with no task](patches/requests-with-no-task.patch), as a second path | -2, -1 |
| [Cheaper meters, bookmarks and heads](patches/cheaper-meters-and-heads.patch) | +1, 0 |
| [Hashing a plain message in one step](patches/hash-a-message-in-one-step.patch), with a second copy of the canonical form | -1, 0 |
| [Knowing the prompt's earlier ids by a keyed tag](patches/prompt-ids-by-a-keyed-tag.patch) | -1 |
| [Huge pages for the heap](patches/huge-pages.patch) | -1 |
