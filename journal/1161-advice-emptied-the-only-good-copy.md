# A node's last words told the operator to empty the only good copy

**How it showed.** A tester of the operator's tools damaged one disk of a cluster of two. Its node exited, and said to restore a backup, and then to empty the other node.
That lost 50 of 60 acknowledged messages, where a salvage would have lost none. `advice-empties-the-only-good-copy` shows that.

**Cause.** The sentence about emptying came with [1074](1074-a-lone-backup-waited-for-an-emptied-node.md), for an operator who wants to go back. But every disk that can't be rebuilt got it.

**Fix.** The advice is to keep a sound disk and salvage from it. It names emptying last, and says that it gives up everything since the backup. The guide has the case of two nodes too.

**Test.** `disasters::a_single_nodes_backup_that_has_heard_of_a_second_node_serves_once_it_is_put_back_afresh` checks the order of the advice, and the case follows it.
