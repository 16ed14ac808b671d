# 2215. One stopped shard stopped all erasure

**How it showed.** An independent test of the documents' caveats stopped two of five nodes. What was deleted in a whole shard stayed in the files for four times `erase_within`.

**Cause.** A store took a cutoff only once every replica of its node had reached it.

**Fix.** After 10 s, or a twelfth of `erase_within`, the node orders a partial pass. That erases whatever its replicas know to be dead, and leaves `erased_before` alone, so status still names the node and the shard.

**Tests.** `erasure::a_shard_without_a_majority_keeps_no_other_shard_s_data_from_being_erased` in the simulator, and the case `one-stopped-shard-stops-all-erasure`.

**Cost.** A second pass once the replica has caught up, and two stored fields.
