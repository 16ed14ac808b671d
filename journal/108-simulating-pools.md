# Simulating pools, and what that found

**The problem.** A pool's state is soft, so what can go wrong with it breaks no numbered promise: a channel is simply never offered again.
An ending that starts a new pool would hide that, since a new pool sweeps the index. So the members that have lived through the faults must
empty their pools first. Pools have seeds of their own, from 2,000,000, so that the earlier ones keep their workloads.

## Bugs

**Rate-limited channels starved all others.** New sends may fill half of a pool's queue, and a sweep begins only below half. But a channel
whose suspension had ended could fill all of it. Enough channels that are suspended after each message kept it over half for good, and no
other was lent again. We saw this on reading the code, and the fairness check did not: its quiet channels came while the first sweep was still
running. Once they came later, and there were more channels, 3 seeds in 1,000 failed; the fix is 0b434e2. A channel that wakes now
gets no further than it would have when it came. The other choice, to let sweeps run at any length of queue, would have unbounded it.

**One node ended a member that all others served.** Seed 2019936, before fd9a220: a leader that had yet to hear of a topic refused a `join`, and any
refusal was final. The broker can't know that it is behind, so the client now believes it only if its own description agrees.

**A holder was given up early.** Seeds 2020775 and 2021453 at 9e13bbd: after 339 ms of 405, and 360 of 424. Its absence was timed on the log's clock, which
leaps when a node's bounds on the time close in. It is now timed on the monotonic one.

Three more came from reading. An attach outside its member's pool kept the channel of that name in the pool from being offered. The offers of
a member that had left waited out their 200 ms. A loan that was suspended before it was answered ended with `HOLD_LOST`.

**Our own checks were wrong twice,** in the same way: each new leader starts a holder's absence, and a loan's deadline, afresh, and a handover
follows many a failover. Both now count from the last change of leader.

## Mutations

Each of 30 was given up to 400 seeds, then the scripts. The seeds caught 27, all but one within 80.

| Mutations | Caught by |
|---|---|
| A borrow ignores the token, or that nothing is unread; any commit ends a loan; a recall ignores the token; delivery goes beyond the turn; a late borrow needs no room | The history |
| A borrow ignores a pause; no absence is awaited; a held channel is offered | The audits of deliveries and offers |
| Catching up ends no loan; nothing is recalled; a recall or a lost connection queues nothing; either overflow is not left to a sweep; a sweep skips what is unsaved; silent offers stay; the client does not join again | "A channel is never lent" |
| New sends, or channels that wake, fill the queue; the last comes first, in the queue or among shards | "A channel is starved" |
| Late groups are not rewritten; a loaded record is not known as listed; a transfer makes no unread keys; compaction drops them | The audit of the index |
| A removed group keeps its pool | Its members are not told |
| A commit does not renew the deadline; a holder that is back since the offer is displaced; a sweep trusts a page across a checkpoint | Nothing at first. Each has a script now, which fails with it. |

## Seeds

30,000 at 9e13bbd, with 5.4 million loans, had the two failures above. The next 15,000 at f4d2f71, with 2.8 million, had none.

## Not known

A pool remembers 4,096 paused channels in a shard. With more, it sweeps all of the group's unread keys there each time that those have woken.
What that costs with millions of suspended channels has not been measured.
