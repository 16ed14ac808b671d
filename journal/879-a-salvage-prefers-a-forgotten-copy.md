# A salvage prefers a forgotten node's old disk to another waiting node's copy

**How it showed.** In `salvage-prefers-a-forgotten-copy`, three nodes lose power. One returns empty, and one with a rolled-back disk. The third has everything, but is cut off from them while the operator salvages.
Eleven of twelve shards went on from the old disk, and the third node deleted its copies. The old disk was then proved old, and its node would not start. After a second salvage, 58 of 60 messages were gone, in all three runs.
Without the rollback nothing is lost.

**Cause.** Since [870](870-a-salvage-trusted-a-waiting-node.md) the forgotten node's vote does not count, so these shards are salvaged. Commit d143c8d refuses that salvage, and loses nothing.
Of two equal copies, [880](880-a-salvage-preferred-a-waiting-copy.md) prefers a node that does not wait. Here both wait, so the highest id wins, although it is the distrusted one.

**Fix.** None has been tried. In `loss`, a tie should go to a node that has not been forgotten.

**Test.** The case is expected to fail. With `RUNNING=1` the third node keeps its power, which lost as many before 880, and passed one run with it.

**Fixed since,** by undoing the distrust of [870](870-a-salvage-trusted-a-waiting-node.md). The case is no longer expected to fail.
