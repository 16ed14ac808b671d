# A founder that had never served lost its votes in a restart

**The problem** is seed 6000003620040 of [3012](3012-two-shards-never-began-to-serve.md). That entry guessed at a kinship with the emptied witness, and asked whether the simulator should count such a founder as a bad disk. Both guesses were wrong.
The seed's log shows a node that said "its data folder is empty", although nobody had harmed its disk.

**Cause.** A start makes the founding replicas only if the log names no replica. So one note must name them all, and that was written when the node first served ([1500](1500-the-check-of-workers-and-erasure.md)).
But a node that waits for its witnesses still follows descriptions. This one was taken for dead, and passed its vote in one shard to a child whose split it had missed. That note named two replicas.
After a loss of power it founded no others, and so had no vote in the shard whose other founder had been destroyed.

**Fix.** The invariant is that the first note which names a replica is the one that names all founding replicas. Starting a child and a salvage, which are all that note one before the node serves, now write that note first.
It is safe because it adds no vote. The replicas are those that the next start would have made from the same disk, and the witnesses judge that disk as before.

**The wait that is left is needed.** A founder with two witnesses, of which one is lost, still waits for a vouch, and status offers that. Its disk looks just like a copy from the founding, of a disk that has since
confirmed writes with the lost witness's record. That is the exception of promise 11 for a node without enough witnesses. Before, no vouch helped, and the shard needed a salvage.

**Tests.** The seed passes. `a_waiting_founder_that_misses_a_split_keeps_its_other_votes_through_a_restart` is its story, with the mutant `waiting-founder-notes-only-a-child`.
