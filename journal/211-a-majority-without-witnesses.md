# A majority that lacks disk witnesses

## The problem

Six nodes lost nodes 1, 2 and 4. Six of twelve shards kept two replicas, and none of them took a send, because in each of them one node had only
one of four disk witnesses left. `runnel cluster status` showed each of those shards with a leader and two serving replicas. The audit skipped them.

## Why they cannot serve

Suppose that node 3 confirms a write while it reaches only 5 and 6, and that only 3 and 5 hold the write. Node 3 cannot tell whether 1, 2 and 4
are dead or only cut off from it. Its disk is then rolled back, and it starts where it reaches only 1, 2 and 4. They have heard nothing since
the copy was taken, so this looks to all four exactly like a restart with a good disk while 5 and 6 are down. That restart serves today,
since 1, 2 and 4 are three of its four witnesses. Node 3 would form a majority with the shard's third replica, and the acknowledged write would be lost.

So either the writes wait or that restart does. In general, a set of nodes that is enough to write must overlap every set that is enough to start.

| Option | What it would stop instead |
|---|---|
| One witness of four is enough to write | Every restart with one witness down, in the first 10 s, and every cold start with one node missing. |
| All five other nodes are witnesses, and two are enough to write | A restart with any two nodes down. It does not help five nodes that lose three, and a node of 200 cannot have 199 witnesses. |
| Narrow the witnesses again after each failure | Nothing, but it helps only if the failures are seconds apart. Then the last witness is a single point of failure for writes and starts alike. |
| **The shards wait, and status says so** | Nothing. |

None of the first three was built. An [excuse](210-excusing-absent-witnesses.md) is no way out either, because half of the witnesses must record it.

## What status does now

A node reports the witnesses that have not answered, or not recorded a watermark, for 3 s, if too few are left without them. It does so without
any traffic. `runnel cluster status` no longer counts such a node's replicas as serving, and names each shard that has a majority of running
replicas but not of serving ones. The console and an alert show the same node.

The audit works out those shards from the description, and requires that status names exactly them. The simulator requires that every node
which has lost more than half of its witnesses says so.
