# 4607. A conversation that the standby refused held others up

**Found by** a review. Its whole batch stayed uncommitted, and a later event whose one early try failed waited for its conversation's next turn.

**Cause.** A follower remembered positions, and not which conversations it owed.

**Fix.** `feed/follower.rs`, as in [4601](4601-the-standby-is-fenced.md). Each try at a refused conversation still delays the others by a second, about once in ten.

**Test.** `test_conversations_behind_a_refused_one_outlast_failures_and_are_committed`.
