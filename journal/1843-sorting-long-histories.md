# Sorting long histories by channel

**The problem.** A replay of an uncached conversation costs a random read for each message. `cold-replay` needs 195,000 a second, and reached 55 MB/s with 445 failures on a disk that gives 111,000 ([1470](1470-reads-at-the-disks-speed.md)).
Only rewriting could carry it. That had lost because it wrote everything twice, with a key for each message, also at the highest rates.

**The choice** is to rewrite only where none of that hurts:

- Only messages that stay for two more hours count, so a topic with the default `history` pays nothing. Nor does a node whose checkpoints come less than a second apart.
- A window must halve its reads. Tidewell's chat has a message every 22 s, and never does.
- Eight messages that move together take one key.
- It is reclaiming's own way of emptying a segment, so damage, erasure and crashes need no new rule.

1470 had overlooked one cost: a sorted segment has no entries. A node that had been away for a minute would have needed a transfer of everything. So nothing is sorted unless every member has the previous checkpoint's entries.

By arithmetic, windows of one, two, four and eight segments give this scenario 2.8, 3.4, 4.4 and 6 messages for each read. Four take 128 MiB while they are sorted.

## Figures

Each row is one run of 10 s, on another virtual machine with 32 cores of an AMD EPYC and one disk for three nodes. Every answer was right. The scenario's own warm-up is 10 s.

| `cold-replay` | Warm-up | The disk's reads a second | Messages for each read | Replayed | Failed | `replay_p99_ms` | Live p99 | Stolen cores |
|---|---|---|---|---|---|---|---|---|
| Unsorted, from 1470 | | 111,000 | 1.2 | 55 MB/s | 445 | | 60 ms | 0.12 at most |
| Two segments | 45 s | 73,000 | 1.7 | 82 MB/s | 0 | 2,966 | 54 ms | 0.11 |
| Four | 55 s | 67,000 | 2.4 | 86 MB/s | 0 | 3,178 | 72 ms | 1.7 |

**The goals are missed.** Demand was still above what the disk gave, so a longer run would have had failures until sorting had caught up. In both runs that was still going on.

**I had guessed that a node would sort 130 MB a second.** It sorts about 35. Each channel in a window is looked up, and a lookup asks the Bloom filters of dozens of tables. Streams have few channels in a window, and 35 MB/s is 3 TB a day, so I left that.
To trust a lookup from an earlier window would mend it, but erasure relies on reclaiming never copying what has died.

## The drain

`cold-drain` with 400,000 talking channels gave 63,000 messages a second with a live p99 of 101 ms, while its disk made 60,000 reads a second and the nodes used 5 of their 20 cores. It is bound by the disk, and sorting does nothing for it:
a conversation's 13 messages are spread over the whole log. Only 125,000 of 17M messages are asked for at any time, so the reads under way lie about 260 KB apart and cannot be merged either.
To reach 500,000 takes that many random reads, or two rewrites of the whole backlog on each replica, which on this disk take about as long as the drain that they would shorten. Neither was built.
