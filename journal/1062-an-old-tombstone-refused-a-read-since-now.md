# An old tombstone refused a read since now

**How it showed.** A tester of [971](971-a-damaged-only-copy-was-never-copied.md) read a channel since the present time, and got `DAMAGED` for a message that was lost long before.

**Cause.** The search by halving took every tombstone for late enough, and never looked behind it.

**Fix.** A tombstone is early if its own time, which is an upper bound, is early, or if the next intact message is. A read is refused only if the lost message may belong in its answer.

**Cost.** The search reads on over consecutive tombstones.

**Test.** `a_read_since_a_time_is_refused_for_a_tombstone_only_if_the_lost_message_may_have_been_late_enough`, with the mutant `early-tombstone-refuses-a-read-since`.

The text of `DAMAGED` also told the operator to restore the node from a backup. For a tombstone in a cluster that brings nothing back, so it now points to the guide to operations.
