# Changes of topics took the last room

**How it showed.** In a script with twelve shards, ten topics and no headroom, changes of one topic's `history` filled a disk completely. [582](582-sessions-took-the-last-room.md) had left this uncovered.

**Cause.** A change was charged for its own size, but every shard then logs all topics. Those can have 512 KiB, and a node has dozens of shards.

**Fix.** While the control group's calls are rationed, a change is also charged for all topics. In each second, changes may use an eighth of a shard's part of the last room.

**Test.** `index_room::without_headroom_a_flood_of_changes_of_topics_leaves_room_for_a_delete`.

**Cost.** If the topics are larger than that eighth, even a shorter `history` is refused with `OVERLOADED` until something has been deleted.

**Not covered.** Full nodes outside the control group, and deletions, were left to [770](770-topics-and-moves-ran-a-full-node-out-of-space.md).
A follower takes an entry only if it is under a sixteenth of its free room, so the largest list of topics needs 8 MiB free. Only another program leaves less.
