# An empty folder counted a damaged replica, and condemned the only good copy

**How it showed.** A tester of [1120](1120-a-returned-volume-revived-an-excuse.md) found this regression before it was released. Node 3 was down while nodes 1 and 2 took sends. Then node 1 restarted with a damaged index, node 2 without its volume, and node 3 returned.
Node 2 began its run, so its volume was later set aside as old. A salvage lost all 40 messages. `empty-folder-condemns-the-only-good-copy` shows that.

**Cause.** A damaged replica counted towards the majority that stands for a leader. But what it had applied was gone, and the intact one was behind.

**Fix.** A node tells an empty disk nothing of a damaged replica. One that has discarded its log counts only if an intact one has all of that log, which is the rule for its vote too.
The first form of the fix never counted such a replica, and the drawn seed 7500063 then waited for good.

**Cost.** Beside a damaged replica, an empty disk waits for its volume or a vouch.

**Test.** `a_damaged_replica_lets_no_empty_folder_condemn_the_only_good_copy`, with the mutant `empty-disk-counts-a-damaged-replica`.
