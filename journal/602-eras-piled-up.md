# 602. Eras piled up

**How it showed.** By reading, after [321](321-many-settings-stalled-every-shard.md). A topic's admin who made `idle` longer again and again, or replaced groups, grew every replica's memory and checkpoints by up to 200 bytes each time.

**Cause.** Each such change leaves an era, which a record that has missed it must still be walked through.

| What failed | Why |
|---|---|
| Commit 2aaa4ce refused those changes once a topic had 500 eras. | In the case `group-churn`, a deployment that gives each new pod a group was refused from the 500th pod on. It was undone. |
| Merging eras | In one direction an expired channel comes back, on just those replicas that have not dropped it yet. In the other a channel ends early. |
| Having the recount write the expired records too | The leader may have dropped one that a follower still has. |

**Fix.** The leader's recount already writes every record that is in use. If the topic then has more than 32 eras, the leader logs `ForgetEras` with the era in which the recount began. From that entry on,
every replica takes a record from an earlier era for expired, whether or not it has dropped it. Only its holds remain. The outcome therefore still follows from the log alone.

- A record with a message that a present group has not read cannot have expired, so it is kept. Even a recount that missed a channel would lose nothing unread.
- With that many eras, a recount goes on through further changes instead of beginning again, or a steady stream of them would keep it from ending. Topics now take turns at recounts.
- A shard that has never had a channel, and has no suspended or leased name, gets no recount and forgets each era at once.

**Tests.** `topics::an_idle_that_gets_longer_and_longer_leaves_few_eras` has the same changes and limit as the unit test of that name, which it replaces because forgetting takes a leader.
`forgetting_eras_after_a_recount_changes_no_record` compares with a shard that forgets nothing. Two thirds of the simulator's seeds keep only one or two eras.
The mutants are `channel-eras-outlast-a-recount`, `channel-recount-begins-again-for-ever` and `channel-forgotten-era-brings-a-channel-back`.

**Cost.** The log has a new command and the summary a new field. With more than 32 eras, the census can stay incomplete for one more pass through the topic.

**What is left.** A shard still keeps the eras of the changes that come during two recounts. In the test those are 73. Many eras slow a recount down, to 40 records a second at worst, and it waits
while its node is overloaded or the disks are nearly full. So a flood of changes to a very large topic could still keep thousands, until [919](919-changes-outran-a-recount.md).
