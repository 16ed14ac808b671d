# A crash in the middle of a carry made a node discard its sound disk

**Found by** seed 2000023540137 at `eba81fa4`.

**How it showed.** After two kills within 1.1 s, a node set its disk aside: "shard 4's log does not follow on from its checkpoint".

**Cause.** A stuck replica writes its unapplied entries again, so that it holds no old segment. With several workers a batch may end after any append, and the first kill left new copies of 212 and 213, but not of 214.
The next checkpoint's replay began at the old 214. The second start then read 214, 212, 213 and 215, and took 212 for a new leader's entry that replaces all later ones.

**Fix.** The entries go into one batch. Their addresses then always rise with their indexes.

**Not chosen.** A replay cannot tell such a copy from a real replacement, since a later leader may send entries of an earlier term. To keep the first address at recovery fails once only some of the entries have been applied.

**Test.** `no_crash_parts_the_entries_that_a_stuck_replica_writes_again`.
