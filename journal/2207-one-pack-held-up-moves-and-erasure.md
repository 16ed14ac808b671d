# 2207. One bad pack stopped a shard's moves, and a slow bucket an erasure

**How it showed.** An independent test of cold history made one pack with a trimmed conversation answer 500, and the shard moved nothing more. With 3 s for each read, an unrelated erase waited and blamed a transfer.

**Cause.** The job that moved messages also fetched cut extents, one by one, while it held the checkpoint. Any error but damage ended it, and it began again at the same channel.

**Fix.** Moving reads nothing from the bucket. Resealing has its own passes, back-off and threads. It lets go of the checkpoint first, fetches 16 extents at once, and passes over those that fail.

**Tests.** `an_unreadable_pack_holds_up_only_the_erasure_of_its_own_key` and `an_erasure_that_cuts_no_extent_does_not_wait_for_the_bucket` in the simulator. The cases `one-unreadable-pack-stops-a-shard-s-moves` and `a-slow-bucket-holds-up-an-erase`. The first used an erase to get a checkpoint while the pack was unreadable. That now rightly waits, so it uses a dry prune.

**Cost.** Two more threads on a node with a bucket.
