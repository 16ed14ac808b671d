# Differences of the description

**The problem.** Every shard logged all topics at each change: creating 254 topics of 32 groups wrote 1.5 GB on a node, so a cluster could have only 256. Each step of each move logged and sent the whole description on every node.
The least that a change can cost is its own size, about 100 bytes, once in each log.

| Option | Verdict |
|---|---|
| Compare two versions, and keep a history of differences | Not built. Such a difference fits only its exact base, and nodes skip versions just when changes come fast. A shard's leader would also have to know what its unapplied entries hold. |
| A shard logs a topic only when it first gets a call for it | Not built. A tenant with a few hundred channels is in every shard anyway, and backups take topics from the shards. |
| **Stamp each topic, member and shard with the version of its last change** | Chosen. A description gives its own difference from any version, and that fits every later version too. It keeps its last 256 removals, and whoever has missed more gets the whole. |

One message type serves shards' logs, the control group's log, nodes' notes, peers and clients. A change of one topic among 10,000 is under 128 bytes, where all of them take 0.5 MB.
The whole description still goes to each new connection that lacks it, and into each checkpoint's first note. Members and shards were indexed already. Topics got an index by name, and the control group changes them in place.

**Traps.**
- A format 5 entry that was refused at the 257th topic would have succeeded on replay. So an entry now carries the limits by which it is judged.
- One replica can replay old entries with stamps that another has applied without. So a description that takes a difference keeps its own `diffs_from`, and the limit on bytes leaves stamps out.
- `describe` gives the confirmed topics under a version that is not theirs. A client that kept that would have missed changes for good.

## Measured

`scripts/large-cluster`, once each, side by side on 22 and 10 cores of an AMD EPYC, with 0.01 cores stolen. The data was in memory, so a real disk adds its syncs. The load was 2,000 checked messages a second.

| 10,000 limited topics on three nodes with 60 shards | |
|---|---|
| Creating them, 16 commands at once | 89 s. The load's worst p99 was 342 ms, and no send failed. |
| A change of a topic, seven times | 36 to 120 ms |
| Status, five times | 23 to 35 ms |
| Stall when the control group's leader froze, three times | 330, 383 and 403 ms |
| Just afterwards, without load | 0.35 cores in all, and at most 977 MiB a node |

Those topics had no channels. Memory is what still grows with topics times replicas: about 1.5 KB for each pair, since the state, the store and a checkpoint each have a copy of the counts.

Doubling from 3 nodes to 200 came to rest after 15, 12, 14, 43, 59 and 139 s. The run then reached its time limit, so it gave no timings at 200 nodes, and no report of its load.
Starting all the new nodes at once would be slower still, by reading: splits go before moves, so the three founders would first get 800 shards, and then give them away two at a time each.

## What the simulator found

**The skipped sweep is left out.** A new leader sweeps each group of each topic for unread channels, one disk job after another. With 10,000 topics that is 10,000 jobs for each shard, and a held channel that is unread and not in memory waits for its topic's turn. That wait has not been measured.
Skipping the topics whose stats have nothing unread passed the scripts. But it changed the course of seed 22362110, which then met the known issue of [1500](1500-the-check-of-workers-and-erasure.md). That bug is still there, and the seed passes only because its move ends in time.
The commit "Sweep every topic after a failover again" removes the skip.

**Seed 12000009 was replaced by two runs of itself.** Fewer logged bytes move the simulator's checkpoints, and the seed's course parts from its old one at 3.4 s. A read since a time then left out a message.
Node 2 had stamped that at 65.13 s. Its slow links had ended at 64.21 s, but their packets were still on the way: its echoes from nodes 3 and 4 were 1,360 ms old, and its earliest bound was 830 ms behind.
That is beyond the 600 ms that the guarantees assume, and [683](683-what-slow-links-cannot-tell.md) shows why no fix is possible. The seed now runs as drawn, with that one read allowed an error of 1,360 ms, and again with its round trips capped at 580 ms and no such allowance. At first every rule had that allowance, which the review in [1990](1990-an-agent-from-the-docs-and-the-changed-tests.md) refused.
