# 2228. Two limits of erasure, of which one is open

**Folders in `set-aside`.** The documents say that some are never deleted. That lets no erase succeed falsely: it waits, and it and status name the node until an operator removes the folder.
`erasure::data_that_was_set_aside_is_waited_for_and_named_if_only_an_operator_may_remove_it` shows that on real processes. Such a folder may have the only copy of an acknowledged message, so no node may delete it.

**A partly dead extent while the bucket fails.** [Entry 2205](2205-trimmed-turns-outlasted-an-erase.md) made this an exception to the guarantees. It is a known issue again, with the case `a-failing-bucket-delays-an-erasure`.

For packs that exist, no fix is possible. One key opens the dead messages and the only copy of the living ones, which can't be fetched. To destroy it loses those, and to keep it misses the time.

New packs could be made otherwise, which has not been built. Each message's key would be a hash of the one before, and a record would keep only the first living one's.
But messages could then not be compressed together, and each death by age would have to rewrite its record.
