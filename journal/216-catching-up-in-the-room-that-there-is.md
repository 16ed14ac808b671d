# Catching up in the room that there is

## The problem

In a test from outside, a node whose disk was 70% used missed 195 MiB of short-lived messages. The leaders had reclaimed that part of their logs, so it needed
a transfer of each of its 60 shards. It filled the remaining 900 MiB and exited.

Each old copy was given up as soon as its successor had arrived, so one shard's room should have been enough. But all shards share their segments, and a segment was
emptied only when half of it was garbage. No room came back until half of all shards had been copied.

## Getting the room back

| Option | What is wrong with it, or why it was chosen |
|---|---|
| Send only the messages that the receiver lacks | This is the best use of the network. But each message on disk belongs to one space, and a transfer could no longer be dropped at any point. It was not built. |
| A segment for each shard | The shards would no longer share their syncs. |
| **Empty a segment at an eighth of garbage while the disk is short of room** | It copies up to seven bytes for each one that it frees, but only when the alternative is to refuse. |

Transfers [wait until they fit](215-moves-that-fit.md). In one run of the same test the node caught up in about 14 s. Its disk of 3,000 MiB never held more than 2,812, reserve included, and no send failed.

## When two copies of one shard do not fit

A node in a large cluster has only a few replicas, so one of them can be larger than its free room. And a full follower that has been paused must learn of a delete before it has room to learn anything. In both cases the old copy must go first.

| Option | What is wrong with it, or why it was chosen |
|---|---|
| Treat the replica as damaged, and rebuild it under a new id | The shard has two voters meanwhile. Losing either's disk would then need a salvage, although only one disk was ever bad. |
| **Discard the data, and keep the id, the vote and the end of the log** | It takes one more field in the replica's note, and one more condition on a vote. |

The leader tells each follower an index that every other voter has. A follower may discard only if its own log ends before that index, so everything that it ever confirmed has two other copies.
Two followers cannot both discard on old news, because each would have to be strictly behind the other. The replica cannot campaign, since it no longer knows itself as a voter. It refuses
candidates whose logs end before its discarded one, and it accepts no checkpoint from before that point.

A node discards only when no transfer has fitted for 10 s, and only if all of its shards would then fit with room to spare. Without that last condition, a disk that another program has filled would discard and copy the same shards for ever.
