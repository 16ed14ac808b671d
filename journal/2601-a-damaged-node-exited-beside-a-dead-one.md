# A damaged node exited during a move while another was down

**Found by** reading, in [2049](2049-a-damaged-node-exited-in-a-move.md). The guarantees excused it.

**How it showed.** The node said that fewer than three nodes held its shards, advised a salvage, and stayed down when the other node returned.

**Cause.** It asked for other copies for 3 s, and took silence for their absence.

**Fix.** During a move it keeps asking, with its data untouched, until two nodes have each shard or the description settles the question.

**Test.** `a-damaged-node-exits-in-a-move-beside-a-dead-one`.
