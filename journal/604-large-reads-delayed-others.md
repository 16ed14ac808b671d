# 604. One subject's large reads delayed everybody's

**How it showed.** A token for one channel queued 16,000 reads of 1 MB. Another user's read of five bytes took 11.7 s (`reads-delay-others`).

**Cause.** Connections take turns at starting reads, but one token can have thousands of connections, and the disk's threads took reads in the order of their coming. Reads for lagging followers were in the same queue.

**Fix.** Subjects take turns in that queue, and the node's own reads count as one more subject. The slowest read now took 0.6 s. Both runs were on an overloaded machine.

**Test.** `queue::tests::owners_take_turns_and_each_keeps_its_order`, with the mutant `bounds-reads-take-no-turns`. Only the case shows that the engine names the subject.

**Cost.** A few lookups for each read. While another subject floods the disk, a subject with many connections gets no more turns than that one.
