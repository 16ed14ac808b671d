# A late stop resumed the next turn

**How it showed.** A reviewer of the fixes to turns [found it by reading](725-a-commit-after-a-release.md). A stop's sender decided to resume the conversation, and was then held up.
Meanwhile the next turn failed or was postponed. The resume cleared that turn's attempts, so a poison message could kill more servers than it may, or it ended the turn's suspension.

**Cause.** The sender judged the pause before it had its lease, while workers could still change it.

**Fix.** It judges again once it has the lease, from the pause in the lease's answer and the records up to then. No worker can commit, fail or suspend after that.
If the pause is the next turn's, it only detaches.

**Tests.** `test_a_late_stop_leaves_the_next_turn_s_pause_alone` in `test_turns.py`, and "A late stop leaves the next turn's" in `turns.test.ts`. All four forms failed without the fix.

**Cost.** One more read in a stop that takes a lease. [As before](652-a-stop-relied-on-a-living-worker.md), a late lease can end the loan of the next turn's worker. That turn is then taken over,
and if its worker had just died, that one death is not counted.
