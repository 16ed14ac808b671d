# Set-aside data was deleted although it could be the only good copy

**How it showed.** One node was down, another's index went bad, and its repair did not fit beside what it had set aside. After 10 s it deleted that, on the word of
the one remaining replica, which may have damage that only the transfer will find. By reading, a node also deleted what it had set aside in an earlier cluster,
as soon as it was whole in a new one.

**Cause.** The early deletion asked only for one source for each shard. The note of [303](303-set-aside-data-deleted-after-a-salvage.md) had a version, and no cluster.

**Options.** Never deleting early is simpler, but a node whose disk is over half full could then never rebuild unaided, even in a healthy cluster.

**Fix.** The rule is now the one for discarding a copy: two other nodes must have the data. Both must have said so within the last 800 ms, for every shard that the node
has not rebuilt. To a damaged replica they say it by offering a checkpoint that has all that it applied. A replica that began empty also needs a leader. The note
names the cluster, and a place without a note is judged by its identity file.

**Tests.** `damage::what_was_set_aside_stays_while_only_one_other_node_has_the_data`, `set_aside_data_is_needed_unless_two_other_nodes_offer_a_repair_now` and
`folder::what_was_set_aside_in_another_cluster_is_never_discarded`. `what_was_set_aside_makes_way_for_a_repair_that_has_no_room` required the deletion while
the third node was dead. It keeps its disk, backlog and limits, and now leaves that node up. A twin does the same for a node that starts again empty.

**Cost.** A repair that lacks room now waits for the third node, or for an operator to [make room](../docs/operate/deploy.md#a-disk-is-damaged). Shards that the damaged
node is needed to elect a leader for, or whose entries overflow its 64 MiB, wait with it.
