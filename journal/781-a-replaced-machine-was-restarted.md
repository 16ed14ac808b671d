# A replaced machine was restarted until it took its place back

**How it showed.** A tester of the operator's tools did what `deploy/runnel.service` does, in `replaced-machine-is-restarted`. The old machine's node stopped as
[315](315-a-replaced-machine-woke.md) says, and was started again every second. During a plain restart of its successor it found nobody at the name, and rebuilt. The successor then set all of its data aside.

**Cause.** The node ended with status 1, and kept no memory of why.

**Fix.** It ends with status 5, which the unit does not restart. Docker and Kubernetes restart it anyway, so it also leaves the file `replaced` in its folder, and refuses
to start while that is there. The mark is not part of the identity file, because that file may be what is damaged.

**Test.** `names::a_machine_that_wakes_after_it_was_replaced_stops` now expects status 5, and starts the old machine while the new one is down. The mutant is `replaced-machine-forgets`.

**Cost.** The folder has one more kind of file. If the successor goes for good, the old machine rebuilds only once an operator has emptied its folder.

**Later.** The file could land on the successor. [871](871-a-successor-was-marked-as-replaced.md) undoes it, with its mutant and its part of the test. Status 5 stays.
