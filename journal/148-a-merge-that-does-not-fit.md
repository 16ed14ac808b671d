# A merge that does not fit

## The problem

While `dormant` was preloaded, with three nodes on one disk of 24 GB and an index of about 4.5 GB each, a node stopped with
`Compaction failed: StorageFull`. A nearly full disk is meant to refuse sends while all else goes on.

The three shared a disk, and each counted the same free room as its own. But **a merge can outgrow the reserve on a disk of its own too.** This is
from reading `lsm-tree` 3.1.10, and was not measured under load. The reserve allowed 512 MiB for a merge, and 256 MiB beside it.

| Merge | Writes up to |
|---|---|
| The newest tables into level 1, when compaction keeps up | About 192 MiB of each |
| The same when it is behind, as it may be at its low priority | 128 checkpoints of any size, and all of level 1. The tree merges the level with the highest score, and 128 tables score 10.7, so level 1 may be that many times too large: 2 GiB. |
| A deeper level | The smallest choice that there is. That is usually about 11 tables of 16 MiB, and at most 50 and what lies above them. |
| A sweep | The whole index, but it begins only with twice that free |

A transfer also keeps the tables of its checkpoint, so a merge meanwhile may free nothing.

## Is the tree sound after a failed merge?

Yes, with two exceptions. It changes its list of tables in memory only after `current` has been replaced, marks the inputs for deletion only
after that, and offers them to the next merge again. But it leaves the unfinished tables on the disk until the next start. And if the very last sync
fails, `current` names the new tables while the tree goes on with the old. To remove the new ones then would destroy the index, so that case still stops the node.

## The options

| | Against it |
|---|---|
| Catch the error, clean up and try again | Not enough. By then the disk is full, and the log's next write stops the node. |
| Reserve the index's whole size | Gigabytes that are hardly ever needed, and no help against a neighbour on the disk. |
| Begin only merges whose inputs fit | The same neighbour. It also refuses those that would drop the most garbage. |
| Merge in smaller pieces | That takes a strategy of our own, and the tree does not export the types for one. |
| **Reserve what the next merge of the newest tables needs, and stop any merge before the disk is full** | A merge that is given up is wasted work. |

The filter looks at the free room after each MiB, and fails the merge when it gets to the last 128 MiB. The system's own error is treated the same.

## What waiting would have broken

The tree stores a level's number of runs in one byte, and does not check it. A checkpoint waited for a merge at 128 runs, but went on if none
was made, which could not happen before. With a merge that waits, the 256th would have written a list of tables that can't be read. To block checkpoints instead would
also block reclaiming, which is what brings the room back. So the newest tables are then merged with only each other, which needs only their own
room. If that fails too, the 256th is refused and the node stops, with its data whole.

## What is left

Reclaiming already copies only when twice its haul is free, and spares are never written. The log, checkpoints and imports still stop the node if they
meet a disk with no room at all. The [three tests](../crates/runnel/tests/processes/full_index.rs) put the real index on a disk of 96 MiB, and each
failed with `StorageFull` before. None runs a whole node with an index large enough to raise the reserve.
