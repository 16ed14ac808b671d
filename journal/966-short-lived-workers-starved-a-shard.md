# Short-lived workers starved a shard

**How it showed.** A tester of [963](963-short-lived-workers-starved-a-channel.md) found it, with no fault. Each of 60 shards had a backlog, and the only worker was replaced after every ten loans. Shards 31 to 60 got none of 2,751.

**Cause.** The turn among shards is the member's own. In all three libraries a new member joined the shards by number, so their offers always came in that order.

**Fix.** A new member joins one random shard, and the others in a random order once that has answered, or after 500 ms.
A shuffle alone would leave the race to the nearest node, or to the one that a new client reaches first. With the head start, each shard makes the first offer to its share of the workers.

**Cost.** The other shards are joined one round trip later. If the first has no leader, that is 500 ms, and in Rust up to the next sweep of its timers.
After the first loan, near nodes still have the advantage until the member is full.

**Tests.** `short-lived-workers-starve-a-shard` passes. `workers_that_live_for_one_loan_starve_no_shard` has the mutant `pool-members-join-shards-in-order`.
Python and TypeScript each test that a new member joins one random shard before the others.
