# Sandboxes in `Runner`

**The problem.** `Runner` saved whatever an agent's `snapshot` returned, and knew nothing else of sandboxes. A dead one spent a try and lost its whole rollout, a killed job's sandboxes ran on,
and users deleted snapshots by a rule in the manual. A memory image could not be resumed at all, since its URL names the old timeline.

## What was chosen

A driver keeps no books. `InSandbox` is an ordinary agent, and `Runner` does the rest in `fleet.py`, `rewinding.py`, `forking.py` and `tidying.py`.

| Question | Chosen | The other way, and why not |
| --- | --- | --- |
| What a dead sandbox goes back to | Each task's own last snapshot, and the checkpoint that it was cut in | The last file's, as the prototype had it. A sandbox that dies in a save is missing from that very file, so it started again. The price is that a task whose snapshots fail keeps one older checkpoint |
| When it is rewound | Between saves, all that wait in one request | The ledger allows it in a roll. But a save would then have to tell which life each snapshot and each listed call was of. The price is that a dead sandbox waits for a save under way |
| How often that is free | Ten times in a try | With no bound, a task that exhausts its sandbox's memory runs for ever |
| Which snapshots are deleted | Those whose names are in no folder's file and no task | By their checkpoint's name, as the prototype had it. That keeps every failed or lapsed try for as long as the checkpoint |
| Stopping survivors | List them, then ask the cluster something that fails in an ended timeline, then stop what was listed | Listing afterwards lets a suspended job stop its successor's sandboxes |
| Learning of exits | One listing for the fleet, taking at most a fifth of the time | A poll for each sandbox is 8,000 requests a second at 4,000 rollouts |
| Pause or roll | Always a roll | A pause has 28 s for all snapshots together, and no safe points |

## Forks

A fork needs a snapshot and the reply that goes with it. A roll that is never committed gives both: it holds that one rollout, and the last delivered row is then the last reply that the snapshot can know.

The first design kept the source in the ledger until its forks had ended, so that a fork whose sandbox died could be forked again. That fails when both die on one node, since the source is rewound to before the reply.
So a fork that finds no source begins as a plain rollout from the same snapshot. Its history is then a long prompt with mask 0, which is what a fork's prefix is too. It loses only the link and `forked_from`.

An agent's own forks had a hole of their own: a roll lacks what begins after it opens, though a snapshot may know it. Listing the forks during every hold would ask every shard once for each rollout.
So one listing at the roll's end finds the agents that fork, the roll is taken again, and only those are asked during their holds.

## A run under kills

A loop on `groups` and `publish` ran 60 tasks twice each in `Processes` sandboxes, with `tries=1`, on two busy cores. The job was killed every 8 to 22 s, 28 times in all, and a sandbox every 1.5 s.
Every task was trained on once. All 120 rollouts trained on exactly the replies that their sandboxes' files named, and none was over `max_lag=2`. 90 deaths were rewound, and 112 that had no snapshot yet started again.
At the end no sandbox was left, and the 157 snapshots were exactly those that the folders named.
