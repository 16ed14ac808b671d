# Slow leaders handed their shards to a full disk

**Found by** an independent test, as `slow-leaders-hand-their-shards-to-a-full-disk`. With syncs of 150 ms on the two nodes that had room, shards refused sends with `DISK_FULL` for as long as those stayed slow.

**Cause.** A slow node declines to lead, so it handed over even to a nearly full one. That one used up its room, and could not hand back to nodes that declined.

**Fix.** A node with room whose syncs take under 500 ms is a better leader than a nearly full one, whichever of them leads. A leader that may be cut off still hands over to any.
My first try had only the half in which the slow leader stays, and the case still failed. With both, its longest time without a send is 1 s, where it was 32.

**Tests.** `slow_nodes_with_room_hand_no_shard_to_a_full_one`, `a_full_leader_hands_over_to_slow_nodes_with_room`, and the case.
