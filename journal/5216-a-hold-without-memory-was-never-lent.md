# A channel whose hold had not fitted in memory was never lent

**Found by** an independent test of [4532](4532-holds-outgrew-a-small-node.md), as `a-hold-that-memory-ends-is-never-lent`.

**Cause.** The pools forget a channel when a hold is granted. A hold whose record did not fit ended in the same step, without an entry, so nothing told them. Its holder also got the words of a channel's limit.

**Fix.** The leader tells the pools, and names the memory. Such an attach still displaces the earlier holder, since the record's size is known only after the log has it.

**A second find,** `a-restart-ends-the-holds-of-large-records`: a large record's hold that came back after a failover was held to the limit for new ones, so a rolling restart ended it on half-full nodes.
A reattach now has the room of a failover, whatever its record's size.

**Tests.** `a_channel_whose_hold_has_not_fitted_in_memory_is_lent` and `the_hold_of_a_large_record_comes_back_to_a_node_that_is_nearly_full`.
