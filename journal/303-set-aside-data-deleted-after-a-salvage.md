# A salvage deleted what had been set aside

**How it showed.** Three nodes had set their folders aside. A salvage started the shards from nothing, and each node then deleted its old data.

**Cause.** A node deleted `set-aside/` once it voted everywhere, or once a rebuild lacked room while every shard had a source. Both show that other replicas have all that the
shard has committed. After a salvage that no longer includes what it had committed before.

**Fix.** Each place in `set-aside/` notes the version of the cluster's description. After a salvage, one that is older or lacks the note is never
deleted, not even to make room, and the node logs where it is.

**Tests.** `folder::what_was_set_aside_before_a_salvage_is_never_discarded`, and `disasters::a_salvage_deletes_nothing_that_was_set_aside` with real processes.

**Cost.** After a salvage an operator must delete that data, and a rebuild may wait for the room until then.
