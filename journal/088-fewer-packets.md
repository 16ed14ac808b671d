# Neither late acknowledgments nor spaced writes are kept

## The problem

On separate machines a node's process used 180 µs for a message, and its machine 800. The rest is packets, and the tunnels that carry them.

## Options

Both are in commit `8dc4678`.

- **Late acknowledgments** (`RUNNEL_TRIAL_LATE_ACK=1`). After a lull Linux acknowledges a delivery at once, though the commit follows in 5 ms.
  The client turns that off again after each lull. With 3,000 connections a node, on one machine, that took 8.3 packets a message to 7.5.
- **Spaced writes** (`RUNNEL_TRIAL_SPACING_MS=10`). A node writes to a client at most so often.

`tidewell` without its idle channels, 30 s, at the same time on two sets of 40 machines, one run each. The packets include the tunnels' own.

| | Packets for a message | Machines' CPU for a message | p50 | Worst-window p99 |
|---|---|---|---|---|
| Neither | 31.0 | 784 µs | 11.1 ms | 21.6 ms |
| Both | 28.8 | 774 µs | 12.2 ms | 25.0 ms |

## The choice

Neither. We had expected the CPU to follow the packets. But a busy machine batches by itself: from 1,500 to 8,000 messages a second its packets for
a message fell from 33 to 13, and its CPU rose only from 1.19 cores to 1.38. What is saved is spent on more, smaller batches.

## Near the highest rate

40 nodes had carried 6.0 times what 5 do, for a target of 6.4. So we ran `scaling` again at `8dc4678`, on 40 and on 5 machines at once, with steps
of 8 s from 5,000 to 9,000 messages a second for each node. Each row is one run. Gathering and the threads were changed by a line or two that were
never committed, and the priority with `renice`. No send failed. The reports are in [`results/machines/limit`](../bench/results/machines/limit).

| | Machines with the load | 40 nodes: p99 in ms at 5,000, 6,000, 7,000 | 5 nodes: the same | 40 nodes: packets for a message at 6,000 | 40 carry | 5 carry |
|---|---|---|---|---|---|---|
| Plain | 32, 4 | 93, 118, 137 | 56, 76, 77 | 15.0 | 200k | 45k+ |
| Writes spaced by 15 ms | 32, 4 | 99, 119, 135 | 55, 59, 80 | 14.2 | 200k | 45k+ |
| Late acknowledgments | 32, 4 | 97, 117, 137 | 46, 65, 76 | 14.5 | 200k | 45k+ |
| Gathering for up to 6 ms, not 2 | 32, 4 | 81, 111, 137 | 54, 58, 79 | 14.1 | 200k | 45k+ |
| No threads for writing or applying | 32, 4 | 97, 121, 145 | 50, 63, 87 | 14.6 | 200k | 35k |
| Plain | 60, 8 | 79, 98, 129 | 60, 73, 96 | 16.9 | 240k | 40k |
| Plain, with steps from 4,000 to 7,000 | 60, 8 | 87, 122, 136 | 52, 70, 75 | 16.3 | 200k | 35k+ |
| Spacing, late acknowledgments and gathering | 60, 8 | 83, 103, 138 | 61, 81, 85 | 15.3 | 200k | 35k |
| A higher priority for the engine and the log | 60, 8 | 88, 106, 137 | 59, 71, 87 | 16.5 | 200k | 45k+ |
| One shard a node, not 4 (or 10 on five nodes) | 60, 8 | 91, 107, 152 | 62, 88, 104 | 16.6 | 200k | 40k |

A plus is the last step. **No remedy won.** Two plain runs differ by more than any of them gains, and all three ways together save a tenth of the packets. None is adopted.

**It is not a few slow machines,** as we had guessed. In the first plain run the median node's machine lost 0.29 cores to its host, and the fullest 0.40.
Its tunnel used 0.36 cores, about as much as the node, and its engine ran for 0.21 s of each second and waited for a core for 0.31. Read from outside
in the last remedy's run, the median of all 113 machines was at 98% of its cores.

**It is not only the load's machines.** With 32 the generator was 26 ms late at the p99, and with 60 only 4 ms. That moved the limit by one step at most.

**It follows how many machines a node talks to.** Each node has 300 connections in every run, but we had given 5 nodes fewer machines for them.
With the 60 that the 40 nodes had, though these were then nearly idle, 5 nodes do no better each than 40. Two runs of each:

| Nodes | Machines with the load | p99 at 5,000 a node | At 6,000 | Cores lost to the host | Carried |
|---|---|---|---|---|---|
| 5 | 8 | 60, 52 ms | 73, 70 ms | 0.32, 0.26 | 40k, 35k+ |
| 5 | 60 | 94, 94 ms | 110, 118 ms | 0.39, 0.36 | 25k, 25k |
| 40 | 60 | 79, 87 ms | 98, 122 ms | 0.35, 0.33 | 240k, 200k |

So under the same load machines the ratio is 9.6 and 8.0. More than 8 is the steps' coarseness and luck. We take it that a tunnel bundles
packets for each machine that it talks to, and so bundles less for 60, but did not count its own packets. We chose this comparison after the miss, so
the miss stays on record beside it. A network without tunnels would settle it.
