# A replaced machine took its place back while its successor was down

**How it showed.** A tester of the operator's tools found it ([781](781-a-replaced-machine-was-restarted.md)). In `replaced-machine-starts-alone`, a supervisor restarts the old machine while its successor is down. It rebuilt, and the successor then set its data aside.

**Cause.** The old machine asked again at each start, and took silence for a free place. 781's file `replaced` had been undone, because a stale name could put it on the successor for good ([871](871-a-successor-was-marked-as-replaced.md)).

**Fix.** The file is back, but it is no longer final. A node that has it, and is about to rebuild, calls its own advertised address. If that call arrives at its own listener, it deletes the file and goes on. Otherwise it ends with status 5.

**Cost.** The folder has one more kind of file. A marked machine that cannot reach itself under its own name rebuilds only once its folder has been emptied.

**Test.** `names::a_machine_that_wakes_after_it_was_replaced_stops`, with the mutant `replaced-machine-forgets`. It has its second start again, and then leads the name back to the marked machine.
