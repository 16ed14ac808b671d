# A distant relay's silence was taken for a worker's freeze

**How it showed.** The attack of [633](633-the-attack-on-verdicts-loans-and-watchers.md) found it, and [632](632-living-servers-taken-for-frozen.md) fixed only part. In a cluster of twelve nodes a relay was paused, and the turns behind it had an attempt counted.

**Cause.** The leader did not know which node was the relay. It looked for any node whose heartbeats had stopped, and in a large cluster most nodes send it none.

**Fix.** Each relay adds itself to `Hello.relayed_by`. Shortly before a silent server's deadline, the leader asks those nodes for a heartbeat, and counts a freeze only if all have answered.
This replaces the rule of 632, so the failure of some other node no longer hides a freeze.

**Tests.** `worker_deaths::a_distant_relay_s_silence_is_not_a_worker_s_freeze` and `a_freeze_behind_a_distant_relay_counts`, with the mutants `freeze-counted-for-a-silent-relay` and `freeze-asks-no-distant-relay`.

**Cost.** One optional field, which only relays set, and a few heartbeats for each such silence. The first of two relays usually cannot reach the leader, so a freeze behind two is not counted.
A relay's failure must never count, and the leader cannot rule that out.
