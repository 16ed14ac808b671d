# 4520. The judge did not know an unfit disk's minute

**Found by** CI's seed 16000020000002, once other fixes had changed its course. The judge called the cluster stuck, since two shards still had two replicas in one zone after 40 s.

**Cause.** The third zone's only node had met 181 damaged messages at once. For a minute such a disk leads nothing and is given no replica, as at `38686322`. The judge allows 40 s for each step.

**Choice.** Copying shards to a disk that has just shown much damage is no gain, so the broker stays as it is, and the judge learns the rule.
It excuses only a shared zone, only while every node that could mend it has such a disk, and only in the first minute of a wait for rest. The move must then begin within 5 s. No seed, fault or other limit changes.

A second reader agreed that the old judge was wrong, and that no promise sets a deadline here. The new one takes the broker's word for an unfit disk, which also covers a failed repair, so a wrong word can hide up to 65 s.

**Test.** The same seed, in `seeds_of_every_family_keep_every_promise_while_background_work_yields`.
