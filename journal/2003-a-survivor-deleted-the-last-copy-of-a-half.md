# A survivor deleted the last copy of a half

**Found by** an independent test of the operator's tools: `a-survivor-deletes-the-last-copy-of-a-half`.

**How it showed.** A node missed a split and was drained. The lower half had left it, and the upper had not, when the other two nodes were lost. The node started for the salvage,
deleted its replica, and 59 of 100 channels were gone.

**Cause.** A replica from before a split is a copy of both halves, but it lived and died with the lower. The upper could be had from it only by a split in the lower half's log.

**Invariant.** A node keeps a shard's channels for as long as it counts as one of that shard's copies, and a salvage can go on from them.

**Fix.** Such a replica is kept until each descendant that is placed on the node has its own copy there. If a salvage names the node as a descendant's source, the replica leaves its
shard and becomes the descendant's. A new entry, `Narrow`, drops the lower hashes, and the replica splits off those above as a parent would.

| Option | Why not |
|---|---|
| Salvage the lower half from the same replica | It loses what the lower half has taken since, which survives elsewhere. |
| Let the replica lead a private copy of the parent until it has split | It would have to be hidden from peers, heartbeats and clients, also after a restart. |
| Fork the replica's last checkpoint | It loses the entries after that. |

My first version took every founding shard for a child of the control group, since both have parent 0. The existing tests of salvages showed that.

**Not covered.** The simulator draws no salvages, so only the keeping is crossed with its seeds.

**Cost.** The replica's room is freed later. The protocol between nodes has one more entry.

**Tests.** `salvaged_splits.rs`.
