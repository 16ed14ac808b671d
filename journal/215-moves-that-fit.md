# Moves that fit

## The problem

Placement knew one flag about each disk. Tests from outside killed one of five nodes whose disks were 72% used, and healing filled the other four until
every shard refused sends. They also added three empty nodes to a full cluster, and those got nothing, because a full node counted as silent and silent nodes keep their replicas.

## How large is a shard?

| Option | What is wrong with it, or why it was chosen |
|---|---|
| A node's used room, divided by its replicas | One large channel makes one shard many times larger than the others. |
| The unread bytes, which each shard already counts | It leaves out the history, which is most of a cluster whose consumers keep up. |
| Count retained bytes in the replicated state | A message leaves its history without any write, so that takes another timeline on the path of every send. |
| **Add up the segments' tables of contents in the background** | It includes garbage that has not been reclaimed, so it errs on the safe side. |

## Who says no?

Both ends do. The control group starts no move that does not fit, so that it chooses a node where the move can end. But its news is up to a second old, and other things write to the disk too.
So the receiver starts a transfer only if it fits, pauses it when the rest no longer does, and gives it up after 10 s. It then reports the replica as stalled, and placement replaces it like a leaving one.
The receiver's rule also covers transfers that no move has planned, such as those to a node that was wiped or away.

A move must leave half of the threshold for a nearly full disk, or a tenth of the node's space, above that threshold. With less, healing would stop just short of a
full disk, and the next sends would finish the job. A full node gives until it is a quarter above the threshold, so it never qualifies to take back what it gave.

The control group skips a review while its news is unchanged, and sizes change all the time. So they are rounded, and left out while every node has room for four of the largest shard.

## What the same tests show now

Each is one run on a loaded machine, with disks in memory.

| Test | Before | After |
|---|---|---|
| One of five nodes dies, with 1,445 of 2,000 MiB used | All 60 shards refused sends | None refused. The disks stopped at about 1,660 MiB, and 12 replicas stayed on the dead node. |
| One of four dies, with 2,525 of 3,000 MiB used | Two survivors exited | None refused, and no replica of a data shard moved. |
| Three nodes join three full ones | Nothing moved in 90 s | Every shard served within about 10 s. |

Moving replicas away would have freed nothing by itself, because all shards share their segments. That took [a change to reclaiming](216-catching-up-in-the-room-that-there-is.md).

## What is left

Placement evens out the number of replicas and not their bytes, so a node with a small disk fills up to its floor first. A paused move that no other node can take stays paused, and the cluster is not at rest meanwhile.
