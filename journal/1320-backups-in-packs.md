# A backup is each shard's state once, and a restore founds a cluster

**The problem.** A backup was a copy of every data folder, and a restore put the copies back. Nodes could not tell that from a power cut, so they guessed from histories of their starts, and eight known issues
were wrong guesses. A copy also fitted only the same nodes at the same addresses, took three times the room, and had no checksum of the whole.

## Reading a folder without changing it

Opening a store rewrites the log's last batch and removes leftovers, and `lsm-tree` deletes unlisted tables. The newest messages are only in the log, so that must be applied too.

| Option | Why not, or what it costs |
|---|---|
| Copy the folder, and open the copy | It needs the room again, and the time. |
| A second, read-only implementation of recovery, with the log's changes merged in memory | Two implementations of the most delicate code, which would drift apart. |
| **Open the ordinary store in a scratch folder,** over links to the tables and an overlay of the log that drops writes | Chosen. Recovery, applying and the checkpoint are the node's own code. The scratch folder gets one small table. |

Only the last was built.

## Which entries count

A stopped replica does not know whether its last entries were committed: an entry's header carries the commit index of the moment when it was written, so an idle shard's last acknowledged call always looks uncommitted.
So a backup does what an election does. It takes the most up-to-date log among the given replicas, and applies all of it.

The other replicas stand in for damaged messages. Had they applied their own tails, a deposed leader could have supplied another message for the same position, with a good checksum. They apply only what they share with the
chosen log. A replica without a copy, such as a log-only one, can have the only record of an acknowledged entry, so its entries are written into the overlay of a replica that has a copy.

A backup that lacks a shard or a message is still written, since in a disaster the rest is worth having. It ends with status 1, and restoring it takes `--accept-data-loss`. The first version passed over tombstones that the cluster
already had. Since a tombstone is no longer final, they count too.

## The format

Packs hold extents of one channel's messages and no names, and separate files hold the records. That is what cold history and erasure by key will need. One mechanism serves both: a blob is a zstd frame, and whoever refers to it has its hash.
A hash of each whole file would have been simpler, but a restore would then parse bytes before it had checked them, and a ranged read could not be checked at all.

## Plans

A plan fixes the new id, the members and the generation, so that nodes which restore apart agree. Running one plan twice would found two clusters with one identity and the same fencing tokens, which nothing could tell apart.
So the archive records each node's restore, and refuses a second. For the same reason a restore without `--backup` stops at a newer backup that has no manifest, and does not fall back to an older one unasked.

## Figures

Three nodes with 60 shards were killed after the load, and all three folders were given. The restore is onto one node. The build is the test profile (optimised, with debug assertions), on four cores of a machine whose load was 30 to 60.
Bodies are random, so nothing compresses. Each cell has three runs. The second row was checked message by message after its restore.

| Cluster | Backup | Restore | Most memory |
|---|---|---|---|
| 2,000 messages in 100 channels, 1 MiB | 0.08 to 0.11 s | 0.17 to 0.27 s | 50 MiB |
| 2M messages of 500 B in 20,000 channels of uneven traffic, 972 MiB | 2.4 to 2.9 s; from a cold cache 4.9 and 5.8 s | 3.8 to 4.2 s | 133 MiB |
| 3M messages of 100 B in 1.55M channels, 384 MiB | 12 to 16 s | 11 to 16 s | 127 MiB |

The disk wrote and synced 1 GB in 0.7 s, so neither command is at its limit. A backup makes one read for each message, and with many small channels most of its time goes to lookups in the index. A restore has one thread.

The first restore of the second row took 22 s. The transfer's path commits every 8 MiB, each commit is a table, and at 128 tables they are merged. I had expected the syncs to be the cost, but 70% of the samples were in that merge, much of them in a debug
assertion of its heap. Commits of 32 MiB leave 61 tables and no merge. A larger restore still merges, which has not been measured.
