# 1055. A limit on unread messages leaves no room to settle a parked turn

**How it showed.** A tester of the clients suspected it by reading, and a test confirmed it. A conversation is parked at a turn that has not started, and that turn has a tentative stop.
A stop that takes the last room under `max_unread_messages` is stored, but raises `Unknown`, and its repeat is refused with `LIMIT_REACHED`. Nothing is lost, and an operator can raise the limit or resume the channel.

**Cause.** Since [entry 1025](1025-an-unparked-turn-passed-for-skipped.md), the turn is settled before its message is committed, which takes one more append. Only a pool's workers have headroom above the limits, and none is lent a parked channel.
With one message more, the stop itself is refused, as it always was, and the conversation stays parked too.

**Not fixed.** These were worked out on paper, and not built:

| Option | Why not |
|---|---|
| Commit without settling if the limit refuses | The stopped turn would show as `failed` for good. That is entry 1025's bug, and a wrong answer is worse than a wait. |
| Commit, and settle in the room that this makes | Readers would show `failed` and then `stopped`, and a final status must not change. Another sender can also take that room. |
| Settle before appending the stop | It does not help a stop that is tentative itself. |
| Give the holder of a parked channel a borrower's headroom, and settle as the producer `loan` | It should work, and is the one to try. It changes what every replica admits, and who may pass a limit. |

**Test.** `test_a_stop_that_reaches_the_limit_on_unread_messages_ends_the_parking` is expected to fail. The TypeScript client takes the same steps.
