# Damage can stop a shard of a cluster of two, or keep the cluster from rest

Both bugs are open. They were leads from [976](976-a-damaged-voter-of-two.md), and runs with real processes confirmed them.

## A damaged voter of two without room

**How it showed.** Two nodes had disks of 600 MiB and one shard of 360 MiB. A bit was flipped on the leader, and a client read that message. The shard had no leader for the remaining 95 s.
It was the same with that bit flipped on both nodes, since only the leader found its damage.

**Cause.** A damaged replica resigns, and does not vote until it is repaired. The other voter cannot be elected alone. The repair needs room for a second copy, and a third node could join the shard only through a leader.

**What lost.**
- To let that replica vote. Raft would be safe, but promise 10 forbids it. Promise 11 says that a repair never stops a shard, and with two voters both cannot hold.
- To discard the damaged copy first. The other copy may have damage that only a transfer will find.
- To have the damaged leader remove itself. A send would then be acknowledged from one disk, and the same doubt about the other copy remains.

**Test.** `a_damaged_voter_of_two_that_has_no_room_for_a_repair_stops_no_shard` is expected to fail.

## A damaged only copy that gets one other node

**How it showed.** A single node with a flipped bit got a second node. Every shard served, but the second node stayed `catching up`, and `runnel cluster wait --allow-small` timed out.

**Cause.** Since 976, such a shard's learner gets its vote only together with a second learner.

**What lost.**
- To promote the learner. That is the first bug again.
- To call the cluster at rest. Scripts take that to mean that every acknowledged send is on two disks, which is not so.

**Test.** `a_cluster_of_two_with_a_damaged_only_copy_comes_to_rest` is expected to fail.
