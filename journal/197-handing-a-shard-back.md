# A shard is handed back only to a node that is at rest

## The problem

In `dense-failover` a kill stalled channels for 1,278, 3,555 and 750 ms, against a target of 250. The series showed that the kill itself cost about 190 ms.
The long waits began 3 s after the killed node had restarted, which is when it is given its shards back. `04d0cee` had the same second peak, of 610 to 1,171 ms.
This probably also explains the 5.2 s that [220](220-timeouts-that-follow-the-heartbeats.md) left open, since that window included a hand-back.

A leader knew only that the returning follower had stored its entries. The follower could still be far behind in applying them, because it had to look up each record
in its index. It was then given five shards a second, each with 20,000 holds to bring back, although it brings back only 50,000 holds a second.

## Options

| Option | Why not, or why |
|---|---|
| A longer fixed probation and gap | No constant suits both an idle node and one with 400,000 holds. It was not built. |
| Each follower reports its applied index | A leader would see only its own shards, while the node's backlog is shared by all of them. It was not built. |
| **The node says in its heartbeats that it is still settling** (`0c17f9b`) | It is one flag. The node sets it while any replica applies entries late, or while holds wait to be invited back. |

The flag delays a hand-back for at most a minute after the node became fit, so that a client cannot keep the leaders uneven. A node that must give its shards up ignores it.

The 190 ms of the kill were mostly the new leader's wait for the old lease, so the shortest lease is now 100 ms in place of 150 (`a6c7201`). A lease still lasts three round trips.

## What it gave

All runs are from a quiet 32-core EPYC machine. The first two rows ran alternately.

| `dense-failover`: longest stall | Kill (target 250 ms) | Pause (500 ms) | Cut (500 ms) |
|---|---|---|---|
| `04d0cee` | 807, 1,171, 610 ms | 1,655, 1,540, 1,540 ms | 1,532, 1,475, 1,491 ms |
| Before these changes | 1,278, 3,555, 750 ms | 416, 395, 371 ms | 369, 389, 369 ms |
| `09fab60`, one run | 134 ms | 412 ms | **750 ms** |
| Two shortened trials with only the kill | **557**, 124 ms | | |

The 750 ms came 5 s after the cut had healed, and the 557 ms came 6 s after the restart. So a hand-back still stalls now and then, and we have not found why.
`rolling` had a longest stall of **172 ms** in one run at `09fab60`, against a target of 100. In two runs of `tidewell-failover` at `7f70b17`, the kill stalled channels for 95 and 68 ms, where it had taken 189 ms.
