# Only awaited messages stay in memory

**The problem.** Beside `4c8de10f`, a node took a tenth more memory in `dense` and a third more in `tidewell` ([1610](1610-the-closing-measurements.md)). That is 60 and 35 MiB.
Every replica kept a second of its entries, or 32 MiB if that was more. A second of `dense` is 40 MB, and nearly all of it is committed within 10 ms.

| Option | Verdict |
|---|---|
| A smaller budget | A failover at 2M a second needs all of it, and a holder that is 5 s behind would go to the disk. Not built. |
| Each commit counts down its messages' entries | A stream's commit would have to look up its runs, whose index is built only on demand. That is work for each message on the main path. Not built. |
| Keep an entry while one of its channels has anything unread | A hot channel always has. By arithmetic that would keep a tenth of `dense`, which fills the 32 MiB in 10 s. Not built. |
| **Ask once, after 100 ms, whether a channel's oldest unread message is as old as the entry** | Chosen. A stream's entry stays at its first question, and a chat's costs one look at each slot's flags. |

The newest 2 MiB are never asked, so a quiet node still answers every recent `read` from memory. On a busy one, a `read` of committed messages now goes to the page cache.

These are single runs on four busy cores, of `tidewell --scale 0.125` with 5 nodes, 100 agents and 1,000 idle channels, for 12 s.

| | `4c8de10f` | `f9d16e46` | With only this change |
|---|---|---|---|
| Largest node | 108 MiB | 151 MiB | 121 MiB |
| CPU for a message | 224 µs | 208 µs | 200 µs |

## A wrong guess about `light`

I expected to find another cause of its 5.0 cores. On the same cores, six of its nodes took 1.04 cores at `4c8de10f` and 0.94 at `f9d16e46`, and the three background threads 0.10 and 0.05.
So [1664](1664-the-restart-of-a-busy-node.md#background-threads-woke-for-every-sync) had mended it. The one run in 1610 had 0.7 cores stolen, and `4c8de10f` itself took 5.4 with 1.6 stolen ([1642](1642-fewer-workers.md#the-result)).
