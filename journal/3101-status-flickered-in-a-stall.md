# Status called a stalled shard serving for half a second

**Found by** a second reading of the test of [2607](2607-one-late-entry-ended-a-stall.md), which had been allowed 2 s on the ground that a shard is back before its client knows.

**How it showed.** That was not the cause. With syncs of 2.5 s, status said "serving" 25 s into a failover, and the first message came 7 s later.

**Cause.** Any applied entry ended a stall if the sampled entry had waited for less than 3 s, although that one was still waiting. Here 2 of 26 entries had been applied.

**Fix.** A stall ends only when the sampled entry itself is applied in time.

**Test.** `status_names_a_shard_for_as_long_as_a_very_slow_disk_holds_up_its_failover` allows no time again.
