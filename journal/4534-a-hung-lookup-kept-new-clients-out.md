# A hung lookup kept new clients out

**Found by** a review of the seed in `status_names_a_shard_with_two_slow_nodes_and_a_hung_disk`. With a leader's reads hung, one inspect of a dormant channel kept every new client out, and status said healthy.

**Cause.** Queries are answered in order, an `Open` is one, and nothing timed a lookup that only a query waited for.

**Fix.** A leader whose oldest lookup has not come for 3 s hands over, and reports `not_delivering`. The review's patch began that time anew with any answer, so one bad sector beside other lookups would have gone unseen.
It would also have kept a node unfit while a damaged replica awaited its repair. Neither is so now. It costs nothing that can be measured.

**Tests.** `hung_loads.rs` and the tests in `state/lookups.rs`, with the mutant `memory-hung-lookup-is-not-noticed`. The seed passes, and is no longer expected to fail.
