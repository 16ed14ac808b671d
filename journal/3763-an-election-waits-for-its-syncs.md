# An election is not given up while its votes are being synced

**The problem.** Beside syncs of 2.5 s, a failover took 25 to 33 s ([3103](3103-which-waits-are-assumptions.md)). The packets of one show why. The slow voter needed two syncs, or 5 s, and an election was given 3.25 s and some jitter.
The candidate asked for pre-votes again 0.1 s before the vote came, and the voter's own patience had ended too. Each later election needed the same two syncs.

| Option | Verdict |
|---|---|
| A longer fixed patience | Not built. An election whose packets are lost would wait as long, and promise 11 leaves 10 s after a fault ends. |
| Add twice the voter's longest recent sync | Not built. That is remembered for 10 s, so a disk that had hung for 45 s would hold elections up after it had recovered. |
| Add how long the needed disks' oldest writes have waited, as their heartbeats say now | Chosen. It needs no new field. |

**The invariant.** A vote that is not durable has waited no longer than its disk's oldest write. So the election's end stays ahead of the present until the vote is durable, however slow the disk, and comes back within seconds when the disk recovers.
Only a timer changes, so no vote is affected. Waits of under 1 s add nothing, so nothing changes within the assumptions of promise 11.

From the leader's death to a delivery, in the simulator's virtual time, with one slow follower under load:

| A sync takes | Before | After |
|---|---|---|
| 0.6, 1, 1.3 and 1.5 s | 2.9, 5.1, 5.5 and 7.1 s | The same |
| 2 s | 11.1 s | The same |
| 2.5 s | 25.1 s, in four elections | 12.6 s, in one |
| 4 s | Over 100 s | 43.1 s, in one. The backlog is then so large that a batch of the log takes two or three syncs. |

**Still open.** The vote and the first entry take two syncs each, since the slow disk is always busy with its records as a witness, and the send takes another. To deliver within 10 s at 2.5 s, entries would have to reach the voter before its vote is durable.
That is five times beyond the assumption on syncs, and `a_killed_leader_is_replaced_in_time_beside_a_very_slow_disk` is still expected to fail.
If both survivors are that slow, they can also stand together and split the vote. The first form of the new test forbade that too, and failed. Its second took a batch for one sync, and failed at 4 s.

**What it uncovered.** With syncs of 4 s there had never been a leader, so status had always said `leaderless`. Now a leader came after 19 s, and status called its shard `unproven` for 3 s, until its first entry counted as stalled.
`status_names_a_shard_for_as_long_as_a_very_slow_disk_holds_up_its_failover` failed for that. The first entry's wait now counts from the beginning of the election.

**Tests.** `no_election_is_given_up_while_its_votes_are_being_synced`, with the mutant `election-outruns-its-syncs`, and `an_election_whose_votes_are_lost_is_repeated_as_soon_as_a_hung_disk_recovers`.
