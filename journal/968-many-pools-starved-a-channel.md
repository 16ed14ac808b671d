# Many pools in rotation starved a channel

**How it showed.** A tester of [963](963-short-lived-workers-starved-a-channel.md) found it, with no fault. One worker went round 70 pools, and 210 of their 280 channels had no loan in 12 rounds.

**Cause.** A shard keeps 64 idle pools, so each was dropped just before it was wanted. A new pool went by the records, where a send hid the last loan ([964](964-a-new-pool-lent-the-newest-first.md)).

**Fix.** A cursor stores `served_at`, the time of its group's last attach or commit. A new pool sorts by the later of that and the oldest unread message. So the order also survives a failover.

Dropping a random idle pool would only move the limit: with 256 pools in rotation, about one in fifty would last for a round.

**Cost.** While a channel has unread messages, each cursor that has been served takes two to seven bytes more, and a loan twice that. A record that is read to its end takes nothing more.
With [967](967-untaken-loans-lost-their-turn.md), this changed disk format 5 and node protocol 5 without a new number, since no build with them has been released. Client protocol 2 only gained a field that may be ignored.

**Tests.** `many-pools-starve-a-channel` passes, and so does `a_channel_that_gets_a_message_after_its_turn_stays_at_the_back_through_a_failover`.
`a_worker_that_goes_round_more_pools_than_are_kept_starves_no_channel` has the mutant `pool-forgets-whose-turn-it-was`.

**What is left.** Each of these has a test that is expected to fail, and no fix has been tried.

- A new pool sorts only what fits in its queue, and its sweep begins at the first name. So one that is dropped before each worker, and whose first 3,000 channels in a shard never catch up, does not get past them.
  To find the oldest, it would have to read all its unread channels before its first offer. The test is `a_worker_that_goes_round_many_pools_with_overflowing_queues_starves_no_channel`.
- The end of a pause or a hold leaves no time in the record, and the oldest unread message may be another group's. A new pool may lend such a channel early, once.
  The test is `a_channel_whose_suspension_has_ended_stays_at_the_back_through_a_failover`.
