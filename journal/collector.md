# The cycle collector's stops

## The problem

In every round of a checkpoint, [the slowest host took several times as long as the median one](where-the-time-goes.md), and often it was another host each time. We had put all of that down to the VMs' neighbours.
Then a native profile of one worker showed a single long collection, so the rig now notes each one. In 143 s at 100,000 rollouts, with 128 workers and 96 keepers:

| Collections over 5 ms | Count | Median, ms | Worst |
| --- | --- | --- | --- |
| Workers, youngest generation | 2,516 | 39 | 281 |
| Workers, middle generation | 178 | 122 | 454 |
| Keepers, both | 1,087 | 10 | 66 |

That is 19 stops a second among the workers, so a round of 50 ms meets about two. Raising the threshold around a pause did not prevent them: a prepare's first round comes before it, and it ends 3 s after the commit.

They found next to nothing. With one worker at its share of 40,000, twelve collections in a cold start walked up to 65,000 objects each, and freed only 9 for each closed connection. They were set off by live calls coming and going.

## Options

| | Why not |
| --- | --- |
| Collect the young every few milliseconds | Each stop is short, but a call lives for seconds, so any garbage is old by then and still needs a long one. Argued only |
| Never collect | A failed call's traceback is a cycle of about 20 objects that holds its whole request |
| Only a high threshold | For that reason too: 300,000 objects could hold gigabytes |
| **Collect when resident memory has grown by half,** with 300,000 objects as a backstop | Chosen. Garbage is at most a third of a worker's memory, and 60% in a pause. A steady run has none of these stops |

The connection's cycle is broken too. The same cold start and two pauses now have two collections, both as memory first grows.

Keepers are unchanged. Their heap is larger, so a full collection could be long enough to cost a lead, and their stops are a quarter as long.
