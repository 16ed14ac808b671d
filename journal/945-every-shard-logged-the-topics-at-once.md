# Every shard logged the topics at once

**How it showed.** The author of [770](770-topics-and-moves-ran-a-full-node-out-of-space.md) named it, and a script showed it. With 96 shards, large topics and no headroom, one deletion of a topic stopped a node.
In `topic-deletion-fills-disks`, real nodes ran out of space too.

**Cause.** Each leader logged the remaining topics as soon as it heard of them, whatever room there was. The next checkpoint wrote them again in each shard's summary, and that was not counted as debt.

**Fix.** A node's leaders take turns, at an eighth of its free room a second, and only while 24 times the topics' size is free. Checkpoints reclaim the log in between. The copy in the summary counts as debt.
A shard that waits is like one that has not heard of the change, so the change is not answered yet. Calls on a deleted topic are refused at once. A call whose topic has newer settings than the log
has them logged out of turn, as before. Changes of that kind are [rationed](672-changes-of-topics-took-the-last-room.md) where they are made.

Logging only the difference would not have been enough, since every summary is written whole.

**Tests.** In `index_room`: `without_headroom_a_node_with_very_many_shards_survives_the_deletion_of_a_topic`, with the mutant `room-every-shard-logs-topics-at-once`,
and `while_shards_take_turns_at_a_deletion_its_topic_is_refused_and_others_are_served`.

**Cost.** A change of topics is slower once a node's leaders must log more than an eighth of its free room. With 96 shards, 400 KiB of topics and 64 MiB free, a deletion took 9 s.

**What is left.** The index grows by one copy of the topics for each shard until it is merged. A node keeps that room itself, but another program can take it. With 28 MiB free in the same case,
no node ran out of space, but the deletion was still waiting after 60 s. `a_topic_is_deleted_although_another_program_has_left_room_for_only_a_few_copies_of_the_others` is expected to fail.
The cure is to store the topics once for the whole node, which is a new layout of the index and of transfers.
Since [954](954-every-checkpoint-wrote-all-topics.md) a deletion adds no such copies to the index. It still waits until 24 times the topics' size is free.
