# A restore's tail

**The problem.** On 16 calm hosts at 40,000 rollouts, half of the hosts had passed all their first calls to the model after 1.9 s, and the last after 4.9. With one host at a third of its speed, the last took 17.5 s.
The aims are 4 s, half of `2024f252`'s time, and at most 1.5 times a calm cluster's time with that slow host.

## Where the time went

Seconds until the last first call, on a quiet 32-core VM. Four hosts of one worker had 625 rollouts each, and eight cores in all. The slow one had half of one core. Each cell has three runs, in turn.

```sh
python benchmarks/reopening.py here CHECKOUT --hosts 4 --rollouts 2500 --uplink 0 --routing base-url --checkpoints 1 --warm 18 --hold 4 --play 1 \
  --restart 10 --sandboxes 8 --restore 9 --steps none   # --sending new for pieces, and --starve host --stolen 0.5
```

| | `2024f252` | `443d34af` |
| --- | --- | --- |
| Calm, pieces | 3.1, 2.6, 2.9 | 2.3, 2.2, 2.2 |
| Calm, whole requests | 3.0, 2.4, 3.0 | 2.2, 2.0, 2.7 |
| A slow host, pieces | 10.5, 8.9, 13.6 | 10.9, 8.9, 8.3 |
| A slow host, whole requests | 5.9, 5.3, 6.0 | 5.3, 5.0, 5.0 |

The limit is [60 ms with pieces and 1.1 s with whole requests](where-the-time-goes.md#the-limits). The samples of the 16 hosts, at `443d34af`, showed three causes that one machine had hidden:

| What they showed | Why |
| --- | --- |
| Every host that took over 2.1 s was still reading ahead when its agents called, 8 s after the restore. Its workers had been only 33% busy | Rollouts were listed shard by shard, so all four workers waited for one keeper, and then for the other |
| Workers spent 28% of the wave in the kernel, against 5% in a steady run. Its largest part was clearing pages | Each first call keeps one or two copies of its history, so a worker's heap grew by 160 to 270 MB in a second |
| The slow host served all 2,511 of its first calls | Our own clients are asked to move only by a reply |

Writing 256 KB took 0.08 to 0.10 ms on new pages, and 0.5 to 0.8 ms on pages that the VM had given back to its host.
