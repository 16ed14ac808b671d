# 2651. The log's time jumped before it had the lead

**How it showed.** An independent test of the fix in [entry 2223](2223-corrected-clocks-moved-resume-times-and-expiry.md) set fast clocks right while all nodes were stopped. A stream expired over nine minutes early.

**Cause.** The entry with the new lead also moved the log's time over the stop, and the old era lasted until then. A pause or a cut of all nodes does the same.

**Fix.** A leader's time does not jump while the clocks show a greater lead than the log has. It stands still, and calls wait, until that lead is applied.
And the first vote after a gap waits half a second for more clocks, if some have leapt and the unheard ones could make those a majority.

**Rejected.** To date only the lead's entry back would keep the records right. But the leader delivers by its own reading of the time, before that entry is applied.

**Tests.** `leaps::clocks_that_are_set_right_while_no_node_runs_end_nothing_that_was_due_meanwhile`, and the case `clocks-corrected-while-stopped-expire-a-stream-early`.

**Cost.** One commit's wait after such a correction. Beside one wrong clock and a node that is down, calls wait half a second longer after a start, a pause or a cut.
