# Why sends failed on forty machines

**Problem.** [Forty machines](4021-bbr-starved-the-links-between-nodes.md) failed up to 1.3M sends of 270M, and nobody knew who refused them.

## The trace

The load's own reports count how each call ended. In the three runs of 4021's series 4, with the warm-up, 1,375,622, 10,212 and 188,803 sends failed. **Every one was "refused by the client".** No node's refusal ended a send, and no deadline did.

That is the last step of [pushing back](1720-pushing-back.md): a client whose unanswered calls have set five records while nodes say `slow_down` refuses sends to channels that are 400 ms behind. Two things led there.

1. **The client kept one account for all nodes.** Its records were forgotten only after 2 s in which no node at all had complained, which is rare among forty.
   So the records of one node's bad second, of a failover and of another node's bad second added up, and any channel that then fell 400 ms behind was refused. I found this by reading, and a unit test now plays it.
2. **A node that really could not keep up kept its shards.** One with 2.4 cores stolen took 66,000 of its 75,000 sends a second for over 30 s. Its input waited 47 ms.
   Each of its workers ran for 0.37 of the time, and the [rule for handovers](3696-a-node-hands-over-when-its-input-waits.md) asks for under a third. The other slow nodes whose input waited 20 ms had 0.40 to 0.49.

## What changed

| Change | Why so, and not otherwise |
|---|---|
| A client judges each node's overload by itself. | It still counts its unanswered calls to all nodes. By node, a sender that bounds them would set records as they gather at the slowest. |
| A busy node whose input waits 20 ms, and three times its peers', while its workers run for under two thirds of the time, gives up **one shard every 0.75 s** until the wait ends. | Raising the old rule's third would give everything away, which thrashed in 3696 and tripled successors' loads in 4021. Three nodes are left out, since I could not measure their overload again. |
| No shard goes to a node whose input waits 20 ms, for relief or for balance. | A node that hardly runs, has a bad disk or is drained still hands over to anyone. |
| A leader whose input waits 8 ms, and three times a returned node's, does not wait for that one to settle. | This is the trial of `1a0ac06b`, with the limits of the other rules. Calm leaders still wait, since nobody suffers from that. |
| New clusters with three zones of three or more nodes shift every other shard's replicas to the neighbouring nodes. | See below. |

### How far to scatter

The planner moves replicas when a node has over eight peers, and a replacement briefly adds one. These are all sizes from 9 to 59, with one to eight shards a node:

| Shift | Peers at forty nodes | Different pairs of leader and successor, of 160 | Most peers at any size | Replacements that moved more than they had to, of 5,160 |
|---|---|---|---|---|
| None, as before | 2 to 4 | 93 | 4 | 0 |
| A node's width, which I built first | 4 to 7 | 146 | 9 | 79 |
| Half of that | 4 to 6 | 152 | 7 | 0 |
| **The widest that leaves at most six peers** | 4 to 6 | 148 | 6 | 0 |

Bytes between nodes stay the same, and are spread over 1.7 times as many links. Links had an eighth of the packets.
The price is that two dead nodes in different zones share a shard, which then stops, 1.7 times as often. Fewer shards stop each time. A zone's loss is no different.
Clusters that exist, grow, or have other numbers of zones keep their placement.

The simulator's `relief` scripts cross the new handover with eight kinds of fault on either side. Its random seeds are not busy enough to reach the rule.

## The question for many machines

One machine has no real steal, no tunnels, and too few cores for forty busy nodes. So, alternately with `388f9cfb` and as often as fits:

1. Do these changes end the failed sends at 3M a second through a zone's loss and return, and what becomes of the tail?
2. Does packing still fail more sends than `--no-packing`?
