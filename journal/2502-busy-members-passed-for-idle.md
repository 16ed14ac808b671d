# A large pool's busy members passed for idle ones

**Found by** an independent test of the core, as `an-idle-member-of-a-large-pool-gets-no-jobs`.

**How it showed.** On 128 shards, 199 of 200 members ran long jobs. A new job was not lent to the idle one in 75 s.

**Cause.** A member keeps to some of the shards while enough others have room. A shard learned that a member was full only from a declined offer, so every quiet shard reported that all had room.

**Fix.** A shard counts a member only if its last join had room. A member that has been full for a second tells the shards that it last told otherwise, which at most doubles its joins.
The first half alone would leave it to the surveys, which reach a given shard about once in 32 s. That is what libraries of `a6452b6b` get.

**Test.** `pools::a_large_pool_s_only_idle_member_gets_the_jobs_of_every_shard`.
