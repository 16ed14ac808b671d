# A replaced machine woke, and its replacement kept discarding its data

**How it showed.** In `replaced-machine-wakes`, a machine froze, and its node was started on an empty folder elsewhere under the same name. When the old one woke, the
new one set its data aside five times in 30 s, while status mostly said healthy.

**Cause.** The old machine could still dial its peers. Its witnesses proved its disk old, so it set that aside and began a later run. That proved the
replacement's disk old, and so on in turns.

**Fix.** Before a node with `--advertise` sets its data aside, it calls that address. It accepts no connections just then, so if the same node of the same
cluster answers, another process has the name. It then stops with an error and leaves its data alone. [781](781-a-replaced-machine-was-restarted.md) gives it a status that systemd does not restart. An empty folder was checked in this way already.

**Test.** `names::a_machine_that_wakes_after_it_was_replaced_stops`, with the mutant `replaced-machine-rebuilds`.

**Cost.** Such a node begins a rebuild one second later. An old machine that cannot reach its successor, or whose resolver still gives its own address, is not stopped by this.
