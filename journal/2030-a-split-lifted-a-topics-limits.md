# A split lifted a topic's limits

**Found by** an independent test of splits: `a-split-lifts-a-topic-s-limits`.

**Cause.** Both halves begin their counts at zero, and recount one topic at a time. The sums were believed meanwhile.

**Fix.** A sum says how many shards are recounting, and no limit is lifted until none is. Every second recount goes to a limited topic that is full or has been written to since the split.
The first version left out the full ones, and an independent test saw an emptied topic refuse for 38 s.

**Still open.** If a thousand limited topics are all in use, one that was nearly full is counted short until its turn. An exact estimate would need to tell new channels from recounted ones in the replicated state.

**Test.** `splits::a_split_lifts_no_limit_of_a_topic`.

**Cost.** A full topic that is emptied during a recount stays full until that ends.
