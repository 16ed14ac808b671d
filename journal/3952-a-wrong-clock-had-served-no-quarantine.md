# A wrong clock had served no quarantine

**How it showed.** Seed 23395084 logged a lasting leap after 10 s ([3950](3950-a-starting-node-outvoted-its-own-clock.md#still-open)). It fails in the same way with either fix of 3950 taken out, and with both, so they are not the cause.

**Cause.** Two restarted nodes had bounds of 2 s and more. Most clocks then jumped to about a second ahead, which was within those bounds, so the two called their clocks `Wrong` and not `Quarantined`.
A third node had narrow bounds. It saw two `Wrong` clocks outside them, which is also what a served quarantine looks like, and followed them. That was the guess of 3950.

| Option | |
|---|---|
| A node follows only if its own clock has served a quarantine | A node with a right clock would never follow a leap back, which has no record to spread. |
| A flag in the heartbeat | Exact, but older nodes would not send it. |
| **A peer's `Wrong` counts only if its clock is outside the bounds in the same heartbeat** | Needs no new field. |

A vote can also leave a wrong clock outside the bounds that it has just narrowed, a moment before its quarantine begins. The node now tells its peers `Quarantined` in that moment.
That case was found by reading, and has no test.

**Test.** `clocks_that_have_jumped_within_wide_bounds_have_served_no_quarantine`, with the mutant `clock-wrong-counts-as-lasting`. Without the fix the log is 1,498 ms ahead.
Its first form looked only after the clocks had been set right and all nodes were back, and passed without the fix.

**The fixes of 3950 were read too.** The copied dispute lasts only until the node's next vote with a peer, unless that is a tie. The suspicion was that two of five nodes, long down and with clocks stepped within their bounds,
now outvote the one running node that they hear. In nine runs with steps of 1.5 s, the log was right to 3 ms once the others were back, with those fixes and without.
