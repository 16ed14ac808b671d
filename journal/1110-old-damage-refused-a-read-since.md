# A damaged message refused a read since a later time

**How it showed.** It was a lead from [1062](1062-an-old-tombstone-refused-a-read-since-now.md), and a test of the store confirmed it. A replica that cannot be repaired, as on a single node,
refused a read since a time with `DAMAGED`, although the damaged message was earlier.

**Cause.** The search by halving ended at any message that failed its checksum. Only tombstones were passed over.

**Fix.** The search passes over such a message too, and takes it for early if the next intact one is. It still reports the damage, so a replica that can be repaired is.

**Cost.** The search reads on over consecutive damaged messages. It still ends at a read that fails with `EIO`, since each of those can take seconds.
A channel's last message has no later one to date it, so while it is damaged, a search that reaches it is refused.

**Test.** `a_read_since_a_time_is_refused_for_a_damaged_message_only_if_that_may_have_been_late_enough`, with the mutant `early-damage-refuses-a-read-since`.
