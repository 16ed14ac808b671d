# Two slow disks, which used to serve, stopped shards for 15 s and more

**How it showed.** A tester of [1101](1101-a-hung-disk-beside-a-slow-one.md) found this regression before it was released. With syncs of 2 s on one node and 1.5 s on another, sends waited for 15 s instead of 3. `needless-handover-between-slow-disks` shows that.

**Cause.** One sync of 1.5 s passed for a hang, and the other slow disk only had to be 100 ms quicker. The failover then needed that disk.

**Fix.** A disk counts for such a handover only if its syncs take at most 1.1 s, or a quarter of the hang so far.

**Test.** `a_slow_leader_keeps_its_shard_if_a_failover_would_need_a_disk_that_is_nearly_as_slow`, with the mutant `handover-between-two-slow-disks`.
