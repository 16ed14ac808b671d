# 663. One token's reads made a node hand over all its shards

**How it showed.** A `read` token for one channel queued 40,000 reads of 1 MB. The node gave up all of its 21 shards, in 40 elections (`reads-move-the-leaders`). The attacker could repeat that at each node.

**Cause.** A node hands over its shards when a read has been under way for 3 s, because its disk may hang. That included the time in the queue, which a caller can make as long as it likes for its own reads.

**Fix.** The 3 s begin again whenever 32 of the watched reads have finished. Status goes by the same rule, so it no longer blames the disk.

Of ten runs since, nine passed, seven of those with no election. In the other, on an overloaded machine, the node had already lost its shards at the first look, and got them back during the reads. Its logs were
not kept, and the cause was not found. The burst still delays a bystander by 0.5 to 0.9 s, so a starved node may have been taken for dead.

**Test.** `host::jobs::tests::a_long_queue_of_reads_is_no_stall_and_hides_no_read_that_hangs`, with the mutant `bounds-queued-reads-are-a-stall`.

**Cost.** If one read hangs during such a flood while the others work, it is found only when the queue of that moment has been worked off. A disk on which all reads hang is found as soon as before.
