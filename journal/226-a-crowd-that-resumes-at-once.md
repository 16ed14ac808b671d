# A crowd resumes at the cluster's pace

## The problem

In `surge`, 100,000 suspensions with five waiting messages each end at one instant. The other channels' p99 over those 10 s was 350 ms.

Each node woke 20,000 holds a second, which protected the node. But 40 nodes together pushed the whole crowd in an eighth of a second. In that second the agent
servers used 9.6 of their 10 cores, and the nodes only 16.6 of 22. So live messages waited in the consumers' sockets, where the broker cannot reorder them.

## Options

The runs used the optimised debug build on a 32-core machine, with a 6 s warm-up, 10 measured seconds and no class `idle`. Each figure is one run.

| Design | Other channels' p99 | All resumed after |
|---|---|---|
| 20,000 holds a second on each node, in the order of their deadlines (`b4261c4`) | 350 ms | 0.63 s |
| 80,000 a second in the cluster, one connection at a time | 73 ms | 1.30 s |
| 40,000 a second | 46, 24 ms | 2.57, 2.57 s |
| **The same, with the connections in a different order on each node** | 18, 17 ms | 2.57, 2.56 s |

The third design is the parent of the commit that added this entry, and the second differs from it only in its pace. All but the first also have the Rust client's
inbox put live messages ahead of backlogs, which we did not measure apart.

We did not expect the order to matter. The generator's threads showed it: during the surge some were at 93% and others at 70%, and they changed places. Clients connect to
all nodes in about the same order, so every node served the same few clients at the same moment.

A window for each connection would adapt to the consumers, and was rejected by arithmetic. There are 12,000 connections with eight resuming holds each, so even one hold
for each connection puts 60,000 messages in flight.

## The price

The pace is fixed, and does not follow what the consumers can take. Three nodes now resume 40,000 holds a second instead of 60,000. Backlogs that an attach
releases are not paced, because they load only the client that attached.
