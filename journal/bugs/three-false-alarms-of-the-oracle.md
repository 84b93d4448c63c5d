# The oracle failed three runs that were right

**Found by** a sweep of 25,000 seeds.

| Check | What it missed | Fix |
| --- | --- | --- |
| `seen` | A reply whose client had no room dates from its acknowledgement, even if that comes within 0.2 s | The simulated socket notes that it had no room |
| `exact` | A request whose reply is still owed is open in a checkpoint, so its repeat discards no unconfirmed call | Such a request counts as unanswered |
| `leak` | While it pads the logs, each copy rises above its limit of segments and falls back. It wanted all six below at one look. The logs did not grow in 60 s | Each copy must come down to the same limit, at any look |

**Test.** The last two in `tests/sim/test_oracle.py`. The third's seed passes on the commit where it failed, and the planted leaks are still caught.
