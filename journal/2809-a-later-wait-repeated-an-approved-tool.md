# A later wait repeated an approved tool

**How it showed.** An independent test of adapters found it. With two AG-UI agents that each asked once, the first one's refund ran twice (`a-second-approval-repeats-the-first-agent-s-tool`).

**Cause.** Only a run that ended in an interrupt was stored, so each later attempt resumed the agent again.

**Fix.** The last run is stored too. One with no name and no interrupt is stored just before the turn waits. Storing that at once would double every plain answer, and would make a second run need a name.

**Test.** `test_a_later_wait_repeats_no_finished_run`.
