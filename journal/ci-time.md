# CI's time

**The problem.** CI took 20 min 15 s on 32 idle cores. Three parts ran in turn: 875 s for most tests on 8 runners, 228 s for the simulator's on 32, and about 60 s for the real agents.
The first leaves most cores idle, since its tests mostly wait. On every ninth of its files, a runner and its clusters used 0.75 of a core.

| Option | Verdict |
| --- | --- |
| More runners for the clusters | Not tried. Tests that depend on timing would share the disk with more clusters |
| The simulator beside the rest, from the start | Not tried. The first minutes are the busiest, with installs, real engines and the ruler |
| **Each part follows one that ends early** | Chosen |

The tests that need no clock follow those of the bounds, on 12 runners at a low priority. They are the simulator's, and 2,300 more that the clusters' runners had shared.
Their longest take minutes each, so they go first. The agents follow the real engines. The same tests are collected as before, each once.

Each part prints when it ended, which shows the one to shorten next.

The first whole run was on a machine with a load of up to 120. Its main part ended after 1,032 s, and four tests failed.
The second took 900 s, beside a soak and an outside check. One test failed: the drill of `tests/drill/test_agents.py` held its promises, but provoked no row that is confirmed after a restore. Six more runs of it each did. It still rests on chance.

## Tests that fail now and then

CI failed twice on one commit, each time in another test of the drill. So the main part was run four times at loads of 30 to 260, and the drill's and the faults' tests nine times more.
That gave one bug of the ledger, [a quoted turn that was no row](bugs/a-quoted-redone-turn-is-no-row.md), and three of the tests: [records that rest on chance](bugs/doctored-records-rest-on-chance.md),
[a race with compaction](bugs/drill-compares-a-dropped-segment.md) and [a mock's pace](bugs/streaming-mock-outruns-its-reader.md).
