# Replaced machines went on serving

**Found by** an independent test, `replaced-machines-take-messages-after-a-restore`.

**Cause.** A node stops when it meets its successor, but neither side knew the other's addresses.

**Fix.** A restore writes the replaced clusters' addresses into each folder's `identity`, and the node calls them twice a second. It first asks who is there, and shows its identity only to a replaced cluster, whose description may name further members.
The cluster's description would also reach nodes that join later, but would need a new format. An earlier build that drops the field only stops calling.

**Cost.** A restored node has one thread for each such address, for good. Once every restored folder has been replaced, nobody calls.

**Test.** `a_cluster_that_is_restored_elsewhere_stops_the_machines_that_it_has_replaced`.
