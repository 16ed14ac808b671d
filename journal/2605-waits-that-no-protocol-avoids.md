# Waits that no protocol avoids

This is a second reader's check of [2056](2056-waits-that-remain.md). These three are assumptions of the guarantees.

**Two of four replicas in a move.** The argument holds. A move from A, B, C to A, B, D begins with the pair A, C able to serve, and ends with B, D able to. Both must never be.
So A or C must give its right up before B and D learn of that. If the two fail between those events, B and D see just what they would see if A and C were cut off and serving. They must wait.
Changing one voter at a time only moves that moment: removing C first leaves no majority when A alone fails.
The expected failure demanded the impossible. `a_shard_that_loses_two_old_voters_in_an_exchange_says_why_it_waits_and_needs_only_one_back` replaces it.

**Too few witnesses.** [211](211-a-majority-without-witnesses.md) holds. Every set of witnesses that may record a write must meet every set that may permit a start, or a rollback goes unseen.
If one of four could record, a start would need all four, and any restart beside one dead node would wait. That is the more common fault. An excuse trades the same two waits, for one half.

**A failover beside very slow disks or links.** With one replica dead, the slow one must sync a vote and then the message, and each may find a sync under way. At 2.5 s a sync, that is 10 s before the failure has even been noticed.
A protocol that overlapped those could bear slower disks, but none can bear all: one sync or round trip of over 10 s is enough. So the 10 s need a bound on both, which the guarantees have.
`a_killed_leader_is_replaced_beside_a_very_slow_disk_and_status_explains_the_wait` plays the same faults as the former expected failure, and still requires 10 s with syncs of 1 s.
