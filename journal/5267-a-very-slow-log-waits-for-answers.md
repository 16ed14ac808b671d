# 5267. A very slow log waits for the answers to what it has confirmed

**The problem.** Beside syncs of 2 s or more, a failover took over 10 s ([3763](3763-an-election-waits-for-its-syncs.md)). A slow disk always has something to write, if only its records as a witness. So it began its next batch at the moment when its vote was durable.
The leader's first entry came a round trip later, and waited for that batch and then for its own.

**Choice.** After two batches in a row of 400 ms or more, the log pauses for a 32nd of the shorter one. One stall of a quick disk brings no pause. The cost is 3% of such a disk's batches a second.
To let entries reach a voter before its vote is durable would save about as much, but changes Raft's order of writes. It was not built.

From the leader's death to a delivery, in the simulator's time, with one slow follower under load, in eight phases:

| A sync takes | Before, s | After |
|---|---|---|
| 0.49 s | 2.0 to 2.4 | 1.6 to 2.1 |
| 1 s | 4.0 to 5.0 | 3.2 to 4.0 |
| 1.5 s | 6.3 to 7.5 | 5.0 to 6.2 |
| 2 s | 8.1 to 12.1 | 6.3 to 7.9 |
| 2.5 s | 10.7 to 15.1 | 7.8 to 9.8 |
| 3 s | 18.8 to 21.1 | 13.2 to 15.4 |
| 4 s | 25.1 to 28.1 | 17.6 to 20.6 |

It also widens the margin of a split beside syncs of 490 ms ([3764](3764-a-split-waits-for-slow-disks.md)). These are the longest sends of `a-split-on-slow-disks-stops-a-half`, in three rounds on real nodes, with the release build of `8c71d176`
and a development build side by side on a busy machine. Steal was not recorded. A split that meets a merge of the index has not been tried.

| The three splits are ordered | Before, s | After |
|---|---|---|
| At once | 8.8, 9.2, 9.2 | 7.0, 7.0, 7.0 |
| 2 s apart | 8.8, 8.7, 8.7 | 7.0, 7.0, 7.0 |
| 4 s apart | 8.2, 9.2, 8.7 | 8.0, 7.5, 7.5 |

## A needless handover that it uncovered

`a_very_slow_leader_does_not_hand_over_to_a_slow_disk` failed with the pause, in its set-up. When both followers' disks turn slow, the leader lacks witnesses for a moment and declines to lead, before a follower has noticed its own slowness.
The shard went there and back, and had no leader for 3 s. Over 90 phases and speeds that happened 22 times without the pause and 21 times with it, so the test had passed by its phase.

| Option | Verdict |
|---|---|
| A slow witness may lag a second longer | It ended all of them, but three tests failed. A quick node beside two slow ones then no longer declined, and a slow leader began a needless failover to it. |
| **No handover to a node whose writes wait 100 ms longer,** from one that declines only because writes wait | Chosen |

**What stays.** The slow disk must finish the batch that is under way, and then sync a vote, the first entry and the send. Any protocol needs at least the first and the last of those, so some speed is always too slow ([2605](2605-waits-that-no-protocol-avoids.md)).

**Tests.** `a_killed_leader_is_replaced_in_time_beside_a_very_slow_disk` was an expected failure, and the same with 3.5 s now is. `a_leader_keeps_its_shard_when_both_other_disks_turn_slow` has the handover.
