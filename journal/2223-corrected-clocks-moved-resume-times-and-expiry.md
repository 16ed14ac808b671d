# 2223. Corrected clocks moved resume times and expiry

**How it showed.** Independent tests of clocks found four bugs. After fast clocks were set right, an earlier suspension ended early, a new stream was deleted before its `expires_at`, and a long suspension ended late.
A suspension that was made during a false leap back stayed late by all of that leap. The fix in [entry 2026](2026-corrected-clocks-ended-a-suspension-early.md) had caused the last two.

**Cause.** A caller's time of day was turned into a time of the log once, at the call, or not at all. But the difference between the two changes.

**Fix.** A record keeps the caller's time, which is also what answers show. The leader logs the log's lead whenever that is out by 300 ms, and each topic with such times then begins an era.
A record is walked through eras already, so replicas agree on what had ended, and the recount mends the counts and wakes the holders. While the log runs slowly, one entry says so, and not one every 2 s.
A topic takes part from a new command on, so the entries of `a6452b6b` do what they did.

**Rejected.**

| Option | Why not |
|---|---|
| Stop the log's time | Leases and back-offs would freeze for as long as a false leap is wide. |
| Hold deliveries back in the leader alone | A name that only its suspension keeps would be gone by then, with the time. |
| A second clock that never goes back | A suspension that is made after the correction could lie before it, and end at once. |

**What failed.** In seeds 9000022 and 9000037, a name's suspension that had ended came back under a later lead, once its era had been forgotten. Such a record now loses it.

**Tests.** Four in the simulator's `leaps`, of which `an_earlier_suspension_ends_on_time_by_clocks_that_have_been_set_right` replaces a case of 11 minutes. The cases `corrected-clocks-end-an-earlier-suspension-early`,
`corrected-clocks-expire-a-new-stream-early` and `a-short-leap-back-lengthens-suspensions-for-good`. The judge now requires the very time that was asked for, and excuses a late end only while the leap lasts.

**Cost.** During a false leap back of most clocks, earlier resume times wait too. No fix can avoid that, since every reading is the same as after a correction. One test of `drift` required the opposite, and now uses a duration.
Each such leap costs up to three recounts. What `a6452b6b` has suspended still ends by the log's time, as do its streams until their topic is next given a time. There are two new commands and four stored fields.

**Still open.** A lead counts only from its own entry's time, so a correction while all nodes are stopped comes too late for what was due meanwhile: `clocks-corrected-while-stopped-expire-a-stream-early`.
