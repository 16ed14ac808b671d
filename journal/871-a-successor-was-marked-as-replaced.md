# A successor was marked as replaced

**How it showed.** A tester of the operator's tools ([826](826-an-attack-on-the-operator-s-tools.md)) woke a frozen machine while its name still led to it, in
`successor-is-marked-replaced`. The machine that had taken its place got the file `replaced`, and never started again.

**Cause.** With the stale name the old machine called itself, found nobody and rebuilt. That proved the new disk old. The new machine then called the stale name and the
old one answered. Since [781](781-a-replaced-machine-was-restarted.md), that one answer was final.

**Fix.** The file is gone, and each start asks again. A replaced machine still ends with status 5, which `deploy/runnel.service` does not restart.

**Test.** The case. `names::a_machine_that_wakes_after_it_was_replaced_stops` still expects status 5, and no longer starts the old machine while the new one is down.

**Cost.** Under systemd, a successor that was stopped by a stale name must be started by hand.

**What remains.** Half of 781 is open again. Docker and Kubernetes restart a replaced machine, and if its successor is down just then, it rebuilds and takes its place back.
The successor then sets its data aside. The other two replicas have every message. `replaced-machine-starts-alone` shows this, and is expected to fail.
A marked node could go on once it sees its own call to the name arrive. That has not been tried.

**Fixed since,** in that way, by [909](909-a-replaced-machine-calls-itself.md).
