# 1055. A limit on unread messages leaves no room to settle a parked turn

**How it showed.** A tester of the clients suspected it by reading, and a test confirmed it. A conversation was parked at a turn that had not started, and that turn had a tentative stop.
A stop that took the last room under `max_unread_messages` was stored, but raised `Unknown`, and its repeat was refused with `LIMIT_REACHED`. Nothing was lost.

**Cause.** Since [entry 1025](1025-an-unparked-turn-passed-for-skipped.md), the turn is settled before its message is committed, which takes one more append. Only a pool's workers have headroom above the limits, and none is lent a parked channel.

**Fix.** In both clients, a stop or an interrupt settles earlier stops before it appends its own record. If a limit refuses that record, it ends any needless pause, which makes room, and tries once more.
That also mends a sibling: a stop took the last room and met an outage before it had ended the parking. Its repeat was refused, so nobody ended it.

**Cost.** A stop that a limit refuses takes an inspect and a second try. Where the settling is refused too, that takes 0.4 s.

**Tests.** `test_a_stop_that_reaches_the_limit_on_unread_messages_ends_the_parking`, the same for an interrupt, and `test_the_repeat_of_a_stop_that_has_taken_the_last_room_ends_the_parking`. TypeScript has all three.

**Still open.** The conversation may be full while a stop is unsettled, because that stop or a later message took the last room. The last of those tests is expected to fail for that. These were not built:

| Option | Why not |
|---|---|
| Commit without settling if the limit refuses | The stopped turn would show as `failed` for good. That is entry 1025's bug, and a wrong answer is worse than a wait. |
| Commit, and settle in the room that this makes | Readers would show `failed` and then `stopped`, and a final status must not change. Another sender can also take that room. |
| Append a tentative stop and its `unread` together | A token that cannot read does not know the position to require. |
| Give the holder of a parked channel a borrower's headroom, and settle as the producer `loan` | It should work. But each replica checks the limit as it applies the entry, so an earlier release would refuse what this one stores. [That needs new versions](../docs/internals/versions.md#changing-a-format) of the disk format and of the protocol between nodes, which is much for a wait that an operator can end. |
