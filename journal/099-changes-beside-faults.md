# Changes of members beside the faults

**The problem.** `chaos` had to change members during partitions and crashes, and lose nothing of what it tested.

| Option | What it does to the faults that were there |
|---|---|
| More kinds in the `[draw]` | With 5 beside 14, a quarter of them go, and every seed means something else. |
| The same queue, at set times | A removal takes tens of seconds, and a disk fault that waited for it would hold up all behind it. |
| **A queue of their own** | A seed plans the same faults as before. Seeds 1 to 5 carried out all that were planned, 38 to 43 with the changes. |

For that, "whole" had to stop meaning "nothing moves". It now means that any one disk could be lost: every voter answers as one, and no shard has fewer than
before its move. So disks are also wiped in the middle of moves. At the end a run must pass the stricter `runnel cluster wait` as well.

The changes are made by running the operator's commands, and not through the client library. That tests what the docs say, exit statuses included, and
the repeating of a command whose outcome was unknown.

**What failed.** Seeds 1 and 3 ended with shards that had no leader. We suspected the moves, but the logs showed a second disk lost before a destroyed node
had even been taken for dead. The survey leaves that node out, and nothing was moving yet, so the cluster had looked whole. Two lost replicas are outside the
promises. The judgment was mended, and both seeds then passed.
