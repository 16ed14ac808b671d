# A single node's backup and an emptied second node waited for each other

**How it showed.** A tester found this regression of [1030](1030-a-lone-disk-overtook-its-cluster.md). A cluster of two is restored from the backup of its first node. That starts beside the second, notes its description and exits.
The operator empties the second and starts both, and both wait. A vouch made the first exit again.

**Cause.** A disk that had admitted nobody heeded no node at all, and took any mark of its own as proof that it was old, even the one that it had just sent.

**Fix.** If its description has two members, it heeds the other once that has shown that it knows no earlier mark and no later description. No other disk can then have anything newer.
In a larger cluster a third disk may, so nothing changes there.

**Cost.** If the first node restarts after the second has heard its mark, and before its control log has changed, the second must be emptied again.

**Test.** `disasters::a_single_nodes_backup_that_has_heard_of_a_second_node_serves_once_that_is_emptied`, with the mutant `lone-backup-ignores-an-emptied-node`.
