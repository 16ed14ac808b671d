# 770. Topics and moves ran a full node out of space

**How it showed.** The second reader of [672](672-changes-of-topics-took-the-last-room.md) wrote a script in which the nodes outside the control group have no headroom, and a topic is changed
again and again. One of them ran out of space and stopped. The same reader saw that deletions were never held back, and a new script stopped a node with those too.

| Cause | Fix |
|---|---|
| Only the control group's own disks rationed a change, although every shard logs all topics for it. | A beat says whether its node is full and must still write some shard's entries. The control group's leader goes by the least room among those nodes. |
| A deletion was free. | It is charged too. One that does not fit is still made, since it may be the only way to make room, but the next then waits for up to 5 s. |
| Every node writes each description to its log, with all topics. With every change refused, the script still failed, because each step of the moves away from the full nodes is a description too. | A node without headroom takes one description a second from its peers. They send the newest again. |
| No ration covers a node's own notes, and only a checkpoint lets them go. That came once a second, or never if nothing else had changed. | Without headroom, a checkpoint also begins when a third of the free room has gone since the last. |

Rationing by every full node was rejected. One disk that another program has filled would then keep the whole cluster from creating a topic.

**Tests.** In `index_room`: `a_flood_of_changes_of_topics_leaves_room_on_full_nodes_outside_the_control_group`, `without_headroom_all_topics_can_be_deleted_one_after_the_other` and
`one_node_without_room_holds_back_no_change_of_topics_and_survives_a_flood_of_them`. The mutants are `room-deletions-of-topics-are-not-rationed`, `room-every-description-is-written` and `room-notes-wait-for-the-next-checkpoint`.

**Cost.** Beats have one more field. Creating or changing a topic can get `OVERLOADED` while any shard lacks a majority with room. A node without headroom hears of changes up to 1.3 s late.

**What is left.** One deletion still makes every shard log the remaining topics. With the most that there can be, that is 512 KiB for each of a node's shards, and a node has 32 MiB when its headroom ends. [945](945-every-shard-logged-the-topics-at-once.md) deals with that.
