# Changes of topics took the last room

**How it showed.** In a script with twelve shards, ten topics and no headroom, changes of one topic's `history` filled a disk completely. [582](582-sessions-took-the-last-room.md) had left this uncovered.

**Cause.** A change was charged for its own size, but every shard then logs all topics. Those can have 512 KiB, and a node has dozens of shards.

**Fix.** While the control group's calls are rationed, a change is also charged for all topics. In each second, changes may use an eighth of a shard's part of the last room.

**Test.** `index_room::without_headroom_a_flood_of_changes_of_topics_leaves_room_for_a_delete`.

**Cost.** If the topics are larger than that eighth, even a shorter `history` is refused with `OVERLOADED` until something has been deleted.

**Not covered.** Only the control group's own disks ration a change, so it is not held back while just other nodes are full.
Such a node can then run out of space and stop, which `a_flood_of_changes_of_topics_leaves_room_on_full_nodes_outside_the_control_group` shows.
Deleting a topic is never held back, although every shard
logs the remaining topics for that too.
A follower takes an entry only if it is under a sixteenth of its free room, so the largest list of topics needs 8 MiB free. Only another program leaves less.
