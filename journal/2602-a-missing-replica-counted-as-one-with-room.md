# A node without a replica counted as a voter with room

**Found by** seed 6000007430128, in [2505](2505-status-misses-a-half-without-room.md).

**How it showed.** A new half had refused sends for 10 s. It then accepted them, committed nothing, and reported that it serves.

**Cause.** One follower was full. The other had yet to apply the split, so its heartbeats had no report on that shard, and a follower without a report was presumed to be up to date.
The leader saw a majority with room, and let the full follower pause. So the status was only a symptom, and commits and deletes stopped too.

**Fix.** A heartbeat without a report marks that follower as far behind.

**Tests.** `a_node_that_has_room_but_no_replica_does_not_stand_in_for_a_full_one`, and the seed.
