# Clients' reads held up a failover

**How it showed.** A tester of the core found it. In `reads-hold-up-a-failover`, 100 clients replay two shards, and a node is killed. Shards that nobody read took no send for 22 s.

**Cause.** A new leader must often read a few entries back for its follower before it can commit. That job waited in one queue with the reads of all clients that have no token.

**Fix.** The node's own reads have three threads of their own, at which entries, chunks and sweeps take turns. A turn of their own among the clients would not do, because with many subjects one round takes as long. The case now waits 0.2 s.

**Test.** `disk::tests::entries_for_a_follower_wait_for_no_client_s_read`, with the mutant `reads-entries-behind-clients`.

**Cost.** Three more threads, and up to three more reads at the disk at once.
