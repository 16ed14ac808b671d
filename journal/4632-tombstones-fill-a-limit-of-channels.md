# 4632. Tombstones fill a standby's limit of channels

**Found by** an independent test. With the same `max_channels` in both clusters, the standby stopped after 40 deletions. At the limit it also kept what had been deleted.

**Cause.** Each deletion leaves a tombstone for the topic's `idle`, and creates that before it deletes.

**Fix.** If the limit refuses the tombstone, the import deletes the copy first, and then begins again.

**Still open.** Tombstones count. Leaving them out would change what entries do, and moving them to the outputs would need other rights and another expiry. The fence stays, since without it deleted conversations came back unseen, and this is a loud refusal.

**Test.** `test_a_standby_at_its_limit_of_channels_takes_a_deletion`, and the expected failure `test_a_deletion_frees_a_channel_of_the_standby`.
