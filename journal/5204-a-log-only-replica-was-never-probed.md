# A log-only replica was never sent another entry after a restart

**Found by** fresh seed 7440242. The shard took no call for good, not even after three nodes with room had joined, since a move needs a commit.

**Cause.** The leader and the log-only replica restarted, and the leader's log then began after their common last entry. The replica ignored the first probe, since it did not know yet that it was needed.
It then confirmed only what it knew to be committed, which was one entry less. So Raft wanted to send that entry, which the leader no longer had, and a log-only replica has no room for a transfer.

**Fix.** A leader probes a stuck log-only replica from the start of its own log, if that replica's log reaches so far. The replica checks the entry before, as with any probe.

**Test.** `a_log_only_replica_goes_on_after_it_and_its_leader_have_restarted`.
