# Status misses a new half whose followers have no room

**Found by** seed 6000007430128, one of 4,160 that cross every family with splits and a bucket.

**How it shows.** Shard 17 delivered no probe for over 12 s, and status named no problem. One follower lacked room, the other had missed the split and had no room for a copy, and the leader reported that it serves.

**Fixed** in [2602](2602-a-missing-replica-counted-as-one-with-room.md).
