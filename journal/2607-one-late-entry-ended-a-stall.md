# Status took one late entry for the end of a stall

**Found by** a script for a caveat of the guarantees.

**How it showed.** With syncs of 2.5 s, a failover took 32 s. From the 23rd second to the 26th, status called the shard serving.

**Cause.** The new leader's first entry had been applied, after 5 s, and the next had not yet waited for 3 s.

**Fix.** A stall lasts while the entry after a late one is waiting.

**Test.** `status_names_a_shard_for_as_long_as_a_very_slow_disk_holds_up_its_failover`.
