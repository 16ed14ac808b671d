# A restart keeps what a follower lacks

## The problem

Two tests in `reserve.rs` kill all nodes just after their disks have become nearly full. [Now and then](238-calls-wait-for-a-handover.md), a replica then had no room to catch up, for ever.

The first guess was that a follower was refused room for a few entries. In fact no node had those entries any longer. A restarted node's log begins at its last checkpoint,
and a disk that becomes nearly full starts a checkpoint at once. A follower that lacked the last entry needed a transfer of the whole shard, which did not fit.

## The options

Only the last was built.

| Option | What is wrong with it, or why it was chosen |
|---|---|
| Let a transfer use the reserve | A shard can be of any size, and the reserve is what makes deletes possible. |
| Delay each checkpoint until all followers have its entries | Only a checkpoint makes room, so a slow follower would hold up the reclaiming of everything. |
| Always replay from the first entry that a member lacks | Every recovery would be longer, and an absent member would keep the log from being reclaimed. |
| **Do so only while a member is short of room, and through one checkpoint** | Replay begins no earlier than the previous checkpoint, as it already may for unapplied entries. Clusters with room are unaffected. |

Raft sends an entry with the term of the one before it, so recovery used to spend the first replayed entry as the log's base. The checkpoint's note now names that base.

## The result

The script `a_follower_that_lacks_one_entry_when_all_nodes_restart_on_full_disks_needs_no_transfer` fails without the change. Each of the two tests passed 250 of 250 runs,
twelve at a time, at a load average of up to 76 on 32 cores. With `replay_from` left as it was, 1 of 80 runs failed.

## What is left

A follower that stays behind through two checkpoints, which can be half a second apart on a nearly full disk, still needs a transfer if the others then restart.
So does one whose disk is filled only after the nodes have stopped. It waits for room while the other two serve.
