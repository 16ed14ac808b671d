# A node dropped an empty replica before all voters knew of its move

**Found by** seed 2000003620022. It is open, and no fix was tried.

**How it showed.** Two nodes came back after three splits and some moves. One started an empty replica of a shard that had since left it, and deleted that at once. The other had only just started its own empty replica, so it did not know of the move, which the simulator's audit requires of every voter.

**What it means.** No data was deleted, and the two voters with copies both knew. Whether the third could keep the shard from electing, or the audit asks too much, has not been worked out.

**Test.** `a_node_that_has_missed_splits_keeps_its_replica_until_all_voters_know_of_the_move` was expected to fail. The seed takes another course since [3700](3700-what-a-gap-still-destroyed.md), so the bug has no test now.

**For a script.** The dropped replica only passed its id on to a child. Its shard had left the node before it was split off, a later child had moved back, and one voter of the shard had missed the same split. No script has steered placement that far.
