# Damage to the last batch passed for a torn write

**How it showed.** All nodes were killed, and one bit of the last acknowledged message went bad on the leader's disk. The node noticed nothing,
was elected with the third node's vote, and gave the position to another message (`last-write-damaged`). A zeroed header, a short file or a lost
newest segment did the same.

**Cause.** Recovery took any last batch that failed for a torn one. What lay under a batch was zeros or a recycled file's old bytes, so
nothing on the disk could say whether the batch had ever been whole.

**Options.**

| Option | Why not |
|---|---|
| A commit record after the sync, itself unsynced | A power cut takes the record, and damage then passes for a tear again. |
| A commit record with a sync of its own | It is exact, but every acknowledgment waits for two syncs in a row. |
| Treat the tail as in doubt and ask the other replicas, as in "Protocol-Aware Recovery" (FAST 2018) | A zeroed header looks like a clean end, so every start is in doubt, and would need both other replicas. |

**Fix.** The writer already wrote zeros ahead of the log. It now writes a pattern that depends on the sector's address and the disk's secret, and lets a
header reach the disk only over durable filler or behind a durable body. A crash leaves each sector old or new, so an unfinished batch still has
filler in it, and one without any was once whole. The evidence is the batch's own sync, so there is no window before the acknowledgment.
A segment's closing filler is zeroed once the next segment is durable, and `log/empty` stands in for a log without batches, so a lost file shows too.
[Storage](../docs/internals/storage.md#writing-a-batch) has the details. The guarantees no longer except damage from what is noticed.

**Tests.** `log::no_harm_to_a_batch_passes_for_a_torn_tail_from_the_moment_that_it_is_reported_as_synced` and its neighbours in the store, and
`damage::damage_to_the_last_batch_loses_no_acknowledged_message_although_no_witness_remembers_it` in the simulator. The simulator used to withhold
damage that recovery would miss. It now fails if there is any.

**Cost.** Disk format 3. Recycled files get filler too, so a node with small batches always writes its log twice. A batch takes two syncs if it outruns the
filler, which is usual above 64 KiB a batch and on a disk that is short of room. A segment's first batch takes three syncs instead of two. None of this has
been benchmarked. A node whose last batch or closing filler is damaged now rebuilds from both other replicas, and a single node refuses to start.
