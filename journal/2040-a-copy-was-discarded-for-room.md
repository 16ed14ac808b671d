# A node without room discarded one of two intact copies

**Found by** an independent test of [2022](2022-a-split-gave-up-the-last-sound-copy.md): `a-node-without-room-discards-the-upper-half` and `a-restart-after-a-put-off-loses-the-upper-half`.

**How it showed.** A node that had missed a split discarded its copy of both halves for lack of room. The absent replica had only a tombstone of one message, and the leader's disk was then lost.

**Cause.** A leader let a follower discard whatever the other voters' logs had passed. That says nothing of tombstones, or of hashes that have been split off. The first fix added a flag, which only a transfer set, and which a restart cleared.

**Fix.** A copy goes only on proof that two others are whole, so to forget something now keeps it.

- A replica reports whether it is looking for messages. If so it counts as no copy, with or without a split.
- A leader tells a follower from which hash on it can't answer for the shard's descendants. A follower that still covers that hash keeps its copy until each of those has a copy here, or two whole ones within reach.
- The same holds for a child to which it has passed its id, which is on its disk. Any copy that covers a descendant answers that one's requests for messages.
- Such a replica does not take the split's entry either, since to apply it would throw the upper half away. That was found by reading, and has no test.

The leader goes by what an absent node said last. A whole copy can only stop being so by a bad disk, or by a discard that needs this follower's copy.

**What failed.** At first the follower too went by an absent node's last word, even after it had begun to copy the upper half. The test of 2022 refused that. To demand two copies within reach in every case
would stop commits beside a full disk and a dead node after every split.

**Tests.** Three in `log_only`, whose names begin with `a_copy_`, and `commits_go_on_if_a_full_node_that_has_missed_a_split_restarts_just_as_another_fails` for the other side.

**Cost.** Two fields in heartbeats. Without that proof, a shard with one dead node and one full one takes no commits until the node returns or there is room.
