# A log-only replica began at an entry that its leader had reclaimed

**How it showed.** In a review of late repairs ([722](722-a-review-of-late-repairs.md)), a shard took no delete until the dead node was back, in 3 of over 700 random runs of a death beside a full disk.
The burst fitted, and nothing was lost. The same three runs stop without [690](690-room-for-log-only-replicas.md).

**Cause.** A log-only replica begins after the newest entry that the leader knows the dead voter to have. That can be a few entries before the leader's checkpoint, and the store may reclaim
the segment with those. The leader found that out only when it read them back, after the replica had discarded its copy. Its log then began after the replica's, and no later base was known to be safe.

**Fix.** While another member's disk is full, a replica keeps in memory the applied entries that it does not know a second copy to have. A follower does so too, because it may be the next leader.
The rule for when a copy may be discarded is unchanged. Keeping the entries on disk instead would have stopped the whole node from reclaiming its log, just when room is short.

**Cost.** Beside a full disk, a node keeps about one heartbeat's worth of entries more in memory. A shard keeps none if they and the later ones are more than a log-only replica could take.
Memory does not survive a restart, so a leader that reclaims those entries and then restarts still cannot feed the replica. `deletes_go_on_although_the_leader_restarts_after_reclaiming_its_last_committed_entries` is expected to fail.

**Test.** `log_only::deletes_go_on_although_the_leader_has_reclaimed_its_last_committed_entries`, with the mutant `log-only-base-is-reclaimed`.
