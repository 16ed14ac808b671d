# Two slow disks, which used to serve, stopped shards for 15 s and more

**How it showed.** A tester of [1101](1101-a-hung-disk-beside-a-slow-one.md) found this regression before it was released. With syncs of 2 s on one node and 1.5 s on another, sends waited for 15 s instead of 3. `needless-handover-between-slow-disks` shows that.
A hang beside syncs of 2 s likewise stopped shards for 40 s, although no call needed the hung disk (`needless-handover-from-a-hung-disk`).

**Cause.** One sync of 1.5 s passed for a hang, and the other slow disk only had to be 100 ms quicker. The failover then needed that disk.

**Fix.** A disk counts for such a handover only if its syncs take at most 1.2 s. A slower one counts once reads or writes pile up for the leader's disk, and the hang has lasted four times as long.

**What is left.** Syncs of 1.7 s on a leader, beside others of 1 s and 0.3 s, still cause a handover. It took 8 to 12 s, where sends used to wait for 2 s. To wait for a blocked call there too made a real hang take over 10 s.
The old bug stopped shards for as long as a disk hung, so the fix stays.

**Test.** `a_slow_leader_keeps_its_shard_if_a_failover_would_need_a_disk_that_is_nearly_as_slow`, with the mutant `handover-between-two-slow-disks`, and its twin for a hang, with `handover-although-nothing-is-held-up`.
