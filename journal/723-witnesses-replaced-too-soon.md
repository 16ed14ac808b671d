# Witnesses were replaced too soon

**How it showed.** Seed 20720136 failed the simulator's audit of changes of witnesses, in a review of late repairs ([722](722-a-review-of-late-repairs.md)). The run ended there, so it showed no lost data.

**Cause.** The old witnesses may go once a mark from after the disk took the change has been recorded. But a mark stands still until its run has been recorded. A change that arrived
between the sync of a run's first mark and its record was therefore satisfied by that first mark, which a copy of the disk without the change also has.

By reading, a change that arrives before the run begins has the same flaw. Another copy of the disk may have begun the same run without the change, and never have been recorded.

**Fix.** A change that comes while the mark stands still is remembered. Once the run is recorded, the mark advances and the node writes a note, so that an idle node syncs it too.
Only a record of that mark ends the change. A node that starts in the middle of a change does the same.

**Cost.** Such a change takes one more sync on the node, and one more on its witnesses.

**Test.** `witness::tests::a_change_that_comes_just_after_a_run_has_begun_waits_for_a_later_mark`, with the mutant `witness-change-takes-the-first-mark`.
The seed passes, and so do 10,000 histories of each kind in the model of witnesses.
