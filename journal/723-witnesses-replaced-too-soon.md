# Open: witnesses were replaced too soon

**How it showed.** Seed 20720136 fails the simulator's audit of changes of witnesses. The run ends there, so it shows no lost data.

**Cause.** The old witnesses may go once a mark from after the disk took the change has been recorded. But a mark stands still until its run has been recorded. A change that arrives
between the sync of a run's first mark and its record is therefore satisfied by that first mark, which a copy of the disk without the change also has.

The old witnesses must also have the new description, and would tell such a copy of it. That may make this harmless, but it has not been proved.

**Not fixed.** No fix has been tried. Waiting for the next mark is not enough by itself, because something must then make an idle node write one.

**Test.** `witness::tests::a_change_that_comes_just_after_a_run_has_begun_waits_for_a_later_mark` is expected to fail.
