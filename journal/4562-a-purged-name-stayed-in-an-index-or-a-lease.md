# A purged name stayed in an index or a lease

**Found by** independent tests: `a-purged-name-outlasts-scheduled-erasure`, `a-worker-s-lease-keeps-a-purged-name` and `a-failing-bucket-holds-up-cluster-erase`.

**Causes.** A purge whose prefix ended inside a folder did not touch that folder's index. A worker never ended the lease under which it commits an output.
`cluster erase` compacted every index before it ordered anything, outside its timeout, and each read from a failing bucket takes 8 s to be refused.

**Fix.** A purge compacts the one index that its prefix can cut, ends leases on outputs, and names any other holder. `channel delete` also unlists a name that has gone already. A worker detaches after its commit.
`cluster erase` orders first, does all else under its timeout, and orders again if the compaction has dropped a name. After the first failure of a cold index it passes over the other cold ones, and ends with 1.

**Cost.** A turn has one more logged call, after its answer. An erasure that finds expired names takes two passes.

**Tests.** `a_purge_of_a_topic_of_turns_deletes_their_answers_too` and `an_erasure_is_ordered_before_its_archive_is_read_and_keeps_to_its_timeout`.
