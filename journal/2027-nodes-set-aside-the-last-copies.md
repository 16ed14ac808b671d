# Nodes set aside the last copies of a shard

**Found by** an independent test of transfers: `full-disks-in-a-sweep-set-every-copy-aside`. [2020](2020-a-full-disk-cut-tables-that-a-view-held.md) has the false damage that began it.

**Cause.** A damaged node judged by the description alone whether others could rebuild it. That does not say who has a copy.

**Fix.** A node whose disk had opened asks the members which shards they have. Unless each of its own is named within 3 s, it opens its folder again, which also ends damage that was only in memory.
While it asks, it tells others that it has nothing, so two damaged nodes cannot count on each other. A folder that does not open at all is still set aside, and kept, since a salvage needs the node to run.

At first such a node [forgot its damage](2045-a-damaged-node-vouched-for-its-copies.md).

**Tests.** `damage::a_node_that_finds_damage_keeps_the_only_copies_within_reach`. `what_was_set_aside_can_be_backed_up_and_restored` follows the documented way back.

**Cost.** A node with lasting damage and no other copy drops its connections each time that it meets the damage.
