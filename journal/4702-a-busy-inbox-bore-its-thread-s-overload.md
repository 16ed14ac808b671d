# A busy inbox bore its thread's overload

**Found by** an independent test. On a thread with a fifth too much to do, one client's messages were 2.7 s late and all else 0.3 s.

**Cause.** An inbox yielded after 6.4 ms, however long the scheduler's round was.

**Fix.** It goes on for 64 ms while it gives outcomes, or messages of holds with at most 128 waiting. The independent test measured 0.7 s for everything with that. Without any bound, an application that works for 10 ms on each event would keep its sockets unread for many seconds.

**Costs and limits.** Other tasks may wait 64 ms for each inbox. The threshold has moved tenfold, and is not gone. Outcomes still go ahead of holds that are behind.

**Test.** `examples/busy_inbox.rs`, which is timed and so not in CI.
At a machine's load of 51 it gave 0.78 and 0.68 s in two runs, for both markets' messages and acknowledgments alike.
