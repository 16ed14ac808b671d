# A single node's backup and an emptied second node waited for each other

**How it showed.** A tester found this regression of [1030](1030-a-lone-disk-overtook-its-cluster.md). A cluster of two is restored from the backup of its first node. That starts beside the second, notes its description and exits.
The operator empties the second and starts both, and both wait. A vouch made the first exit again.

**Cause.** A disk that had admitted nobody heeded no node at all, and took any mark of its own as proof that it was old, even the one that it had just sent.

**A fix that was undone.** In 0ffd52e8, such a disk heeded the only other member once that had shown that it knew nothing. The next tester found that the two then kept the description which the restore had undone.
A topic that had been deleted since the backup could not be read, new topics could not be used, and no node could join. That is worse than a wait.

**What is left to try.** The refused start could take back the description that it noted. But that note is what keeps an old disk from serving alone.

**Tests.** `restored-pair-keeps-a-later-description` is expected to fail. `disasters::a_single_nodes_backup_that_has_heard_of_a_second_node_serves_once_it_is_put_back_afresh` follows the advice that the exit now gives.
A tester found it less strict than the test that it replaced, so it now starts the second node too, and waits for it to join.
