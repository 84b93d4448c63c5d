# Where the manual promises less

**The problem.** A model compared the manual with the project's aims and with earlier releases, and found promises that had been narrowed. Each is either restored by a fix, or kept because the narrower answer is the safe one, or still open.

| Promise | Verdict |
| --- | --- |
| A checkpoint's samples never change | Restored |
| A commit is decided or refused within 30 s | Restored |
| The feed of endings is whole after a load | Restored: it waits |
| A confirmed save is sound at any size | Restored, at the price of reading it all |
| Tokens are saved at each period | Restored for servers with a queue. Not saving is the safe answer [where a save could change the reply](safe-breaks.md) |
| A prompt of ids links to the longest call that it extends, and every first call after a restore links | `unresolved` is the safe answer where two calls fit |
| A receipt proves its call for training | It shows that a reply was read, and not that it was used. Masking is safe |
| A lost worker refuses a roll | Its doubts do. The shards know the rest, so nothing is guessed |
| Any single machine may crash | Impossible under three hosts without stalling or guessing |
| The first keep-alive comes at 30 s | It comes later for Python's SDKs, since it fixes the status and so costs their retries |
| Deleting frees all of a rollout's disk | A remnant keeps checkpoints' digests and deleted ids |
| A link is never wrong | Open, but [narrower](safe-answers.md) |
| No row is of an abandoned call, and equal requests with no key never disturb each other | Open, with [the attempts](safe-answers.md) |
| A client that stayed has its row, and no call waits over 30 s | Open: [likely causes are fixed](lost-packets.md), but the largest runs were not repeated |
| Overload is refused within 2 s | Open for bursts of 20 to 30 s of work |
| No reply of the main line is masked | Open for equal replies and long edits |
| No new generation goes to an unlisted server | It holds: the pool checks the list at every request. A worker that is frozen or cut off learns of the change late |
| A call's id is unique for ever | It holds, by reading: an id has 64 random bits beside its counters |
| One cut link is routed through a third host | It holds, by reading `protocol/routes.py` |
| Nothing from a socket or a disk is unpickled | It holds: the source never imports `pickle` |

Not examined: four more that the manual no longer states. They are about a dead worker's kernel, memory and restart time, limits across a continued reply's seam, and what the doctor contacts.
