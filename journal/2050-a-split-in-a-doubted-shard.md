# A split in a doubted shard let a reader skip

**Found by** following a lead from an independent test of the core: `a-split-in-a-doubted-shard-lets-a-reader-skip`, which is also the test.

**How it showed.** An old leader's log ended with an unconfirmed send and a split. It survived with an earlier copy of a follower, so the salvage only doubted the shard. Readers of the upper half who had seen another message at that position were not told.

**Cause.** The first leader's entry redates the messages in doubt, but comes after the split.

**Fix.** The first leader of a doubted child refuses all earlier offsets if the child has no entry of its own. Any such entry would prove that the split had been committed.

**Cost.** That also refuses readers who could have gone on.
