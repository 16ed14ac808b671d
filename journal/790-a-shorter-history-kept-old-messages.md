# 790. A shorter history kept far older messages

**How it showed.** A tester of the core changed `history` from never to 8 s, and could still read a message of 28 s (`lowered-history-keeps-old-messages`).
After a change to 30 days, a message of a year ago would have stayed for 30 days more.

**Cause.** A stamp covers the messages of a quarter of the `history` under which they were sent, and has only the newest one's time. Under never, one stamp covers all.

**Options.** A record of bounded size cannot hold every time, so nothing exact follows from the record alone. These were weighed, and not built:

- *Finer stamps.* Eight stamps that span from 15 minutes to a year leave a factor of over 4 at best, and every long conversation's record would grow.
- *Filtering reads by time.* That frees no room, `inspect` and new groups would disagree with it, and a longer `history` would bring messages back.

**Fix.** After a shortening, each shard's leader goes through the topic once. Where a stamp may span two quarters of the new `history`, it searches the messages for the boundary,
as a read since a time does. It then logs `Restamp`, which says that the messages up to a position were sent by a time, so replicas need only the log.
That time is never before the messages' own, and allows for doubt about the clock ([860](860-a-split-refused-a-read-since-a-time.md), [861](861-doubt-undid-a-split.md)). A new leader begins the pass again, until `Restamped` ends it.

**Cost.** The log has two more commands, and the summary two more fields. No record grows unless `history` is shortened, and it still has at most eight stamps.
A channel with several messages costs up to six searches and as many commands. A shard makes one search at a time, and none under overload or without headroom.

**Still open.** Old messages stay until the pass reaches their channel, so the answer to the change [now waits for it](920-a-shorter-history-was-answered-early.md).
A split leaves the stamp's bytes with its later part, since their division is not known. So in a topic without groups they count towards `max_unread_bytes` for as long as they did.

**Tests.** `history::messages_leave_by_their_own_times_after_the_history_is_shortened` in the simulator, with the mutant `history-stamps-are-never-split`, and the same through a failover.
The model checks each `Restamp` against the message's own time. The bytes [are now divided](1042-messages-that-had-gone-still-counted.md).
