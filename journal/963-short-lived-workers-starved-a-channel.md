# Short-lived workers starved a channel

**How it showed.** A tester of the broker's core found it, with no fault. A pool's only worker was replaced after every ten loans, while twenty channels never caught up. Ten of them got all 4,600 loans.

**Cause.** A pool was dropped with its last member. The next one began with the unsaved records, which were those just served, and then with the first names.

**Fix.** A pool stays while channels wait in it, and goes on hearing of changes. It keeps its queue and its sweep's place, so the next worker carries on from there. It reads nothing from disk meanwhile.
A shard keeps 64 such pools, and drops the one that has been idle longest. They count against no limit on pools.

Sorting a new pool's channels, as [964](964-a-new-pool-lent-the-newest-first.md) does, is not enough. A send hides the time of the last loan, and a round by name would still begin again at the first name.

**Cost.** A pool that nobody joins again keeps its bounded queue until its channels are read, its group goes or the leader changes. Each change of one of its channels costs a lookup meanwhile.

**Tests.** `short-lived-workers-starve-a-channel` and `a_worker_that_is_replaced_within_each_round_starves_no_channel` pass. Since [968](968-many-pools-starved-a-channel.md) a record shows whose turn it has been,
so the mutant `pool-begins-afresh-with-each-worker` needs `short_lived_workers_get_through_more_channels_than_fit_in_the_queue`.
