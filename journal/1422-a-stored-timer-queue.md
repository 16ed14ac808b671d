# A leader's deadlines are stored, and a hold has one owner type

**The problem.** After [1311](1311-timers-in-tables.md), each tick worked out 21 deadlines for every leader, and so did many turns of an idle node. Six of them fired at every tick, and one of those went through all topics.

| Option | Verdict |
|---|---|
| Exact deadlines, armed and cancelled wherever work is made or ends, as in quinn | Not built, for the reasons in 1311: every list that empties would have to cancel. |
| **Stored lower bounds.** Work arms its timer, the next tick asks the part for the deadline and stores it, and nothing is cancelled. | Chosen. A deadline that has come is checked against the part, so an early one fires nothing and keeps no node awake. Traces can therefore still check the change. |

A tick of an idle leader now asks three timers. Topics, sessions and erasure follow the node's view, whose changes reach no shard as events. The replica's own seven rows are still worked out at each tick, because most of them
follow the view too. So this is a queue for the leader, and not yet for the whole shard. The saving in CPU was not measured. A send pays two stores, which arm the quiet shard's entry.

**The risk is a forgotten `arm`,** which would now stop a timer for good, where in 1311 it made one late. So development builds work out every deadline as before, and assert that the queue has it.
That failed in 25 of the first 300 seeds. I had armed the timer for full disks when the allowance changed, but a disk also comes to count as full when calls stop waiting for room, one line later.
The other 275 traces were unchanged. With that mended, those 25 seeds and 320 new ones passed.

**The record's owner.** Five fields of a cursor told an attach, a loan and a lease apart by zeros. They are now `Option<Owner>`, with the same bytes. The round stays in the cursor, because it is encoded apart from the token.
I had moved `served_before_loan` into the loan too, but a pinned record has it without a loan, and stored bytes must come back whole. So that stays as well.
Writing the type showed one rule that had been implicit: a loan that outlasts its channel's life becomes an attach. That is kept, since entries of format 5 must mean the same.
