# How fast to heal, and to move

**The problem.** When the default rose to 120 shards, four runs of `chaos` on a very busy machine were still moving shards a minute after their faults had ended.
In `heal`, 42 replicas of 35 MB took 22 s to rebuild, on a cluster with eight idle receivers.

**What it was.** At most two replicas leave a node at once, and a dead node was held to that too, though it sends nothing. And a leader told the control group
that a move was over only with its next slow beat, up to a second later.

| `heal`, with `heal_after` 10 s | `d9dfca8` | `239f69b`, both mended |
|---|---|---|
| Whole again after | 42.0 s | 15.9 s |
| Worst-window p99 | 97 ms, with 2.5 cores stolen | 26 ms |

We had expected sixteen unthrottled transfers at once to show in the waits. No second's p99 passed 32 ms while they ran.

**The rate of planned moves.** All nodes of these runs share one virtual disk, so six receivers at 64 MiB/s ask six times as much of it as they would of their own.

| `shrink` | 64 MiB/s, `d9dfca8` | 16 MiB/s, `239f69b` |
|---|---|---|
| At rest after | 38 s | 93 s |
| Worst-window p99 | 326 ms | 30 ms |
| Longest stall | 1,065 ms | 162 ms |

These are one run each, of different commits, and the host took 0.7 cores from the first. The default stays at 64 MiB/s, since a cluster that needs more nodes
needs them soon, and `grow` held 75 ms with it. It has not been measured here with a disk for each node. A rate that yields to slow syncs was not built.
