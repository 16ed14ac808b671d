# A split or a move gave up a copy that an absent replica lacked

**Found by** seed 2000020371372, and an independent test of splits: `a-split-gives-up-the-last-sound-copy`. Another found `a-log-only-split-leaves-one-copy`, which has the same cause.

**How it showed.** A node that had missed a split took the lower half, and so dropped the upper. The third replica had only a tombstone of one message, or had been log-only at the split
and had nothing. The sender's disk was lost before the upper half had been copied.

**Cause.** Splits and moves asked only whether the sender or the leader lacked a message.

**Fix.** No copy goes unless two others are known to be whole.

- A replica installs the lower half only if two other nodes report a copy of each descendant and await nothing from it. Otherwise it passes its id to the child early,
  keeps its old data until the child has been copied, and then pulls the lower half again. Meanwhile the old data answers requests for missing messages.
- A move keeps the old copies until every voter has just reported that it needs nothing from them, and is receiving no transfer.

An independent test of the first version saw such a replica discard its whole copy for lack of room, just after it had put the lower half off. [2040](2040-a-copy-was-discarded-for-room.md) has the rule for that.

**Rejected.** To remember which followers had reported tombstones fails at a restart. To wait for the absent node would stop both halves, though a majority is up.

**Tests.** `splits::a_replica_that_has_missed_a_split_keeps_the_upper_half_while_an_absent_one_may_lack_messages` and `message_repair::a_move_keeps_the_old_copy_while_an_absent_follower_lacks_a_message`.

**Cost.** While a third replica is away, a node that has missed a split receives the lower half twice, and needs room for the upper beside its old copy. A drain waits for a voter that fails at its very end.
