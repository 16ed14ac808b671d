# A pending shard stopped with a majority up, and status called it serving

**Found by** an independent test of splits: `status-hides-a-stopped-pending-shard`, which is also its test.

**Cause.** While the control group is down, a child stays pending after its split. Status gave every pending shard its parent's health, and a node that had missed the split started no child that was pending.

**Fix.** Both go by what has happened. Status judges a child by itself once any node has a replica of it. A node starts the child once its own parent no longer has the child's hashes.
