# A bad sector in a new table

**How it showed.** In `overlapping-faults`, `EIO` from a new file of the index made a node exit. A restart repaired it.

**The cause.** Every error of an ingestion counted as a failed write. But `lsm-tree` ends an ingestion by reading the table back.

**The fix.** After `EIO`, the store reads the new table itself. If that fails too, the index is damaged, and the node repairs it in place. Otherwise a write or a sync
has failed, and the node stops as before. It cost nothing.

**The test** is `damage::a_table_of_the_index_that_cannot_be_read_back_is_repaired_while_another_node_is_dead`.
