# A damaged leader kept a log-only replica from helping

**How it showed.** The check after the last fixes found it with fresh seeds ([732](732-the-check-after-the-last-fixes.md)). In seed 21770166 a shard stopped for good, although all three nodes ran and had room.

**Cause.** One voter had been down, and another had kept only the log meanwhile. The leader restarted, so its log no longer reached back to the first voter's, and then found damage.
A damaged leader stays in office until its successor has its entries. This successor needed a transfer, which a damaged replica cannot give. The log-only replica had every entry that it lacked,
but offers those only in an election, and the leader's heartbeats prevented one.

**Fix.** A damaged leader steps down if its best successor is beyond its log's reach, and a log-only voter within reach has all that the leader has applied.
The successor then takes that log, is elected, and repairs the old leader. Without such a voter the leader stays, as before.

**Test.** `log_only::a_damaged_leader_makes_way_for_a_voter_that_only_the_log_only_replica_can_bring_up_to_date`, with the mutant `damage-leader-prevents-a-log-offer`. The seed passes too.

**Cost.** None. Such a leader served nobody.
