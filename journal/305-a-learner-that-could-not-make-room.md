# A learner could not make room for its second transfer

**How it showed.** The filler of [300](300-damage-to-the-last-batch.md) moved the timing of `log_only::a_new_node_takes_the_place_of_a_dead_one_beside_a_log_only_replica`.
The new node received a checkpoint, but the leader was short of room and had reclaimed the entries after it. The shard then refused sends for good.

**Cause.** A second copy did not fit beside the first. A replica discards its copy only when all other voters have more, and one of them was the dead node that it was to replace.

**Fix.** No commit has counted on a learner. So outside an exchange it may discard its copy once the leader has committed anything beyond it.

**Test.** `a_learner_may_discard_its_copy_although_a_voter_has_less` in `replica/room.rs`.

**Cost.** Until its next transfer ends, such a shard has one outdated copy fewer.
