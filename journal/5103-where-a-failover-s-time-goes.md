# Where a failover's time goes on forty machines

**The question.** A zone's loss stalls a typical shard for 550 to 750 ms there, and for 230 on one machine. Is it the round trip in which the new leader invites each busy hold back?

**No.** The generator noted each session's events through the loss of two zones, and reattached the holds of every other shard at once if they had had a message in the last 1.2 s (`fc9804b4`). It is one run, with 0.19 cores stolen.

| ms: the first quarter; the median | Invited, as it is | Unasked |
|---|---|---|
| From a shard's last delivery until its new leader is announced | 223; 268 | 228; 289 |
| From then until the session is open | 21; 30 | 20; 31 |
| Until its first send is answered | 102; 149 | 108; 183 |
| Until its first delivery | 104; 156 | 110; 185 |

The last two rows include sessions that had nothing to send or get for a while, so trust the quarter more. A delivery comes no later than an answer, so the invitations cost nothing, and the trial is not kept.

Followers gave their leader up after a median of 172 ms. The rest is round trips of 20 to 30 ms, and the backlog: a survivor takes half as many shards again, with 0.3 s of their sends at once, while its shards' worker has a fifth of its time to spare.
The longest waits, of 1.2 to 1.7 s, were those of one or two slow machines of the load, for which each of those round trips took longer.
