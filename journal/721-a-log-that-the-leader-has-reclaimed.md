# Open: a log-only replica begins at an entry that its leader has reclaimed

**How it showed.** In 3 of over 700 random runs of a death beside a full disk, a shard took no delete until the dead node was back. The burst fitted, and nothing was lost.
The same three runs stop without [690](690-room-for-log-only-replicas.md).

**Cause.** A log-only replica begins after the newest entry that the leader knows the dead voter to have. That can be a few entries before the leader's checkpoint, and the store may reclaim
the segment with those. The leader finds that out only when it reads them back, after the replica has discarded its copy. Its log then begins after the replica's, and no later base is known to be safe.

**Not fixed.** No fix has been tried. The leader could keep those entries from being reclaimed. A later base would also do, but that changes the rule for when a copy may be discarded.

**Test.** `log_only::deletes_go_on_although_the_leader_has_reclaimed_its_last_committed_entries` is expected to fail.
