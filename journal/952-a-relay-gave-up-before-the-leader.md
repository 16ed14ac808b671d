# A relay gave up before the leader

**How it showed.** A tester of [950](950-a-relay-hid-a-vanished-worker.md) let a worker's machine vanish behind a relay, with a deadline of 60 s or more. The job was lent again as attempt 1, so it would never be parked.

**Cause.** The relay and the leader both closed a silent connection after 60 s, and the relay's timer began first. A relay that closes costs no attempt.

**Fix.** The relay waits 10 s longer than the leader, which then decides as it does for a direct connection.

**Cost.** A silent client keeps its place in a relay for 10 s more, if the target has frozen.

**Test.** `long-loan-vanishes-behind-a-relay` failed in three of three runs, and now passes. The simulator has other relays, so `scripts/test` runs that case.
