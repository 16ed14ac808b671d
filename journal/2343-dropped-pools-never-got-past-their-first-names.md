# Dropped pools never got past their first names

**Found by** the author of [968](968-many-pools-starved-a-channel.md), who left it with an expected failure.

**Cause.** A shard keeps 64 idle pools. A pool that was dropped before each worker began its sweep at the first name, and its queue was full before the last names were met.

**Fix.** Of a dropped pool, the shard keeps one name: how far its sweep had got at the pool's first offer. Its next first sweep begins there, and a whole one follows. So each stretch of names gives its oldest channel in turn.
The sweep's last position would not do, since names that were read after a short-lived worker's only offer would be passed over in every round.

**Test.** `pools::a_worker_that_goes_round_many_pools_with_overflowing_queues_starves_no_channel`.

**Cost.** A leader keeps up to 4,096 such names. To outrun that takes as many pools in rotation, each with thousands of waiting channels in one shard.
