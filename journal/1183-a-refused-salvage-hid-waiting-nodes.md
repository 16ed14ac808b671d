# A refused salvage hid the nodes that were waiting

**How it showed.** A tester of the operator's tools lost two nodes, and survivors waited for their witnesses. Shards were stopped, but `runnel cluster salvage` said "every shard has a majority" and suggested `runnel node remove`.

**Cause.** A salvage counts a waiting node's replicas as surviving, which is right. Its refusal had one text for every cluster that had lost nothing.

**Fix.** The refusal names the waiting nodes, and points to `runnel cluster status`. When a salvage is refused has not changed.
At first it also offered a vouch. A tester showed that this lacked the warning of [1162](1162-status-hid-that-a-folder-was-empty.md) and so brought that loss back (`salvage-offers-a-vouch-for-an-empty-folder`). The offer is gone.

**Cost.** None.

**Test.** `a_needless_salvage_points_to_the_nodes_that_wait`, with the mutant `salvage-refusal-hides-waiting-nodes`.
