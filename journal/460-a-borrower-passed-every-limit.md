# A borrower passed every limit on what is unread

**How it showed.** By reading [the fix for turns at a limit](385-turns-deadlocked-at-an-unread-limit.md). In any topic, a client with `send` and `consume` could take a loan,
name its producer `loan`, and append until the disks were full, whatever limits the operator had set.

**Cause.** The exception replaced the limits with none.

**Fix.** It now applies only where `history` is never, which turns require. There the limits never bounded the disks, since what is committed stays.
It is also bounded: a borrower is held to twice each limit, plus 4,096 messages or 64 MiB. The control group's sums give the topic's higher limit a flag of its own.
A worker that is refused puts the conversation off, where `LIMIT_REACHED` would have parked it.

| Option | Result |
|---|---|
| No exception, and workers commit first | A worker's death loses the turn. New senders can also take the room before its `end` does. |
| Two appends for each loan | Loans can be taken again without end. |
| Two appends for each commit | The unread records still grow by one with each commit, and a second attempt is refused. |
| **A higher limit** | It bounds every client. Turns stall if they use it up. |

**Still open.** Answers stay unread while later messages are queued, and a turn may be attempted any number of times. So any bound can be reached, and then turns wait until the operator
raises the limit. Nothing is lost. `turns-use-up-their-headroom` shows it with a limit that is set far below the backlog.

**Test.** `appends::a_borrower_passes_a_limit_only_by_its_headroom_and_only_where_history_is_kept`, with the mutant `borrower-ignores-unread-limits`.

**Cost.** One more bit in the log's `Full` command and in a shard's census. Earlier entries mean what they did.
