# Witnesses that change

**The problem.** A node that starts asks its witnesses whether its disk is its latest. They were its neighbours in the
list of members, which never changed. Once it does, the node with the old disk also has an old idea of whom to ask, and
those it asks may have stopped being told. No figures decide this; the options differ in what they miss.

| Option | What goes wrong |
|---|---|
| Neighbours in the newest list | A node that was down during the change asks nodes that know nothing, and a rollback passes. |
| The control group is everyone's witness | No node could write or restart while it is down. |
| All nodes | 200 marks every 100 ms from each of 200 nodes. |
| **Named in the description, changed in two steps** | A witness can't be removed while a node that needs it is down, until that one is taken for dead. |

While the description names next witnesses, the node needs a quorum of both sets, to write and to start. It raises its
mark as it notes that description, and says when both sets have recorded the mark. Only then are the old ones dropped.
So any disk from before the change is behind what the old ones know, and any later one asks the new.

**A dead node** can't take part. Once its replicas are all elsewhere it has nothing to be wrong about, so its witnesses
are simply replaced. It is given replicas again only when it has deleted its old ones and the new witnesses have
recorded that. They know nothing of its earlier runs, which other nodes still remember, so a blank disk numbers its run
from the description's version, above all of those.

**Zones.** I first thought that any four would do. But a node writes only while half of its witnesses answer, so with
nodes in zones a, a, b and c, losing a would have stopped b, whose witnesses were a, a and c. No other zone may have more
than half, even if that means two witnesses instead of three or four. That has a price where zones are very uneven: with
a, a, a, b, c the node in b has two witnesses, and needs both in order to start.

**Seats** are a zone too, in this sense, and I missed it. The audit grew a cluster to seven nodes, killed three of its five seats, and every
shard stopped, though half of them had a majority: the nodes that were left had three of the dead among their four witnesses. Now at most
two of a node's witnesses have seats. Seven nodes can't give that, with only two nodes unseated, so there are five seats only from nine nodes
on. Any further failure beside a dead majority can still leave a node one witness short, and it then waits.
