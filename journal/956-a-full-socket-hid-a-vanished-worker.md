# A full socket hid a vanished worker

**How it showed.** A tester of [950](950-a-relay-hid-a-vanished-worker.md) had a worker behind a relay block until its socket was full. Its machine then vanished, and its job was lent again as attempt 1.

**Cause.** The relay asked TCP only a second after it had begun a write. While a write is stuck it reads nothing more from the leader, so the leader's `Pong` began none.

**Fix.** While a write is stuck, the first relay asks TCP each second. The system probes a full socket by itself, and a machine that leaves such a probe unanswered at two checks in a row is reported.
One check would not do, since it could fall between a living machine's probe and its answer.

**Tests.** `full-worker-vanishes-behind-a-relay`, and `a_client_whose_socket_is_full_is_reported_only_once_its_machine_has_vanished` on real sockets, with the mutant `relay-stops-watching-a-full-socket`.

**Cost.** A timer and a system call each second, for each relayed client whose socket is full.

**What is left.** The system doubles the time between its probes, up to two minutes. A machine that vanishes after its worker has long been blocked is seen only at the next one, as on a direct connection.
