# The first shards took every turn at the topics

**How it showed.** A tester of [945](945-every-shard-logged-the-topics-at-once.md) changed topics a few times a second on short disks, and some answers took 10.7 s.

**Cause.** A node's leaders ask for their turns in the order of their shards. When changes came faster than the turns, the first shards always lacked the newest topics again before the last had had a turn.
A change is answered only when every shard has it.

**Fix.** Of the leaders that wait, those with the oldest topics in their logs go first. So a change waits for at most two rounds, however many follow it. A leader that stops asking loses its place after three heartbeats.

**Tests.** `changes_of_topics_are_answered_while_more_keep_coming_than_the_shards_have_turns_for`, with the mutant `room-first-shards-take-every-turn-at-topics`. Its longest wait fell from 10 s to 1.2 s.

The same tester saw that no test noticed the loss of the [ration](672-changes-of-topics-took-the-last-room.md) alone any more, since the turns kept those tests' disks from filling. But a shard logs out of turn for a call that needs it.
`without_headroom_a_flood_of_changes_of_a_topic_that_every_shard_is_serving_leaves_room_for_a_delete` makes such calls, and runs out of space without the ration.
A deletion makes no call need newer settings, so its ration has a unit test, `a_deletion_of_a_topic_that_does_not_fit_keeps_the_next_one_waiting`. Each of the two mutants now removes only its ration.

**Cost.** While leaders take turns, one that loses its shard can hold the others up for 0.3 s.
