# 791. A status outgrew a frame

**How it showed.** A tester of the core suspected it by reading. In `status-outgrows-a-frame`, a node leads 64 shards with something unread in each of 250 topics, whose names have 255 bytes.
Its status could not be read, and `runnel cluster status` said that no node answers.

**Cause.** A status lists every unread topic of every shard that the node leads, which came to more than the 4 MiB that a client accepts.

**Fix.** Those lists share 2 MiB equally. A shard whose list does not fit gives the topics that have waited longest. The node's totals for each topic stay complete.

**Cost.** Beyond that size, the console's search for lagging channels misses a shard's topics that have waited least. With 20 shards on a node, all 256 topics fit whatever their names.

**Tests.** `a_status_fits_in_a_frame_and_keeps_each_shard_s_oldest_unread_topic`, with the mutant `bounds-status-outgrows-a-frame`.
