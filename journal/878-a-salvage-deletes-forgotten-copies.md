# A salvage deletes the good copies of nodes that a witness has forgotten

**How it showed.** In `salvage-deletes-forgotten-copies`, five nodes lose power. One stays off, and one returns with an empty disk. The salvage cut all ten shards down to one copy, even those that had three.
A message with a flipped bit on that copy was `DAMAGED` for good, although two sound disks had had it. That happened in all four runs. Without the flipped bit nothing is lost.

**Cause.** The emptied node has forgotten every survivor, so no survivor's vote counts. This is what [874](874-a-salvage-deleted-good-copies.md) left of the rule of [870](870-a-salvage-trusted-a-waiting-node.md).
Commit d143c8d salvages only four shards, and passed all three runs.

**Fix.** None has been tried. Undoing the rule would bring back 870. A fix could keep the other copies until the chosen one has been copied whole.

**Test.** The case is expected to fail.

**Fixed since,** by undoing the distrust of [870](870-a-salvage-trusted-a-waiting-node.md). The case is no longer expected to fail.
