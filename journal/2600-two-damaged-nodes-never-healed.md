# Two nodes with damaged indexes never healed

**Found by** an independent test of [2045](2045-a-damaged-node-vouched-for-its-copies.md), which caused it. [2057](2057-nodes-counted-on-an-outdated-or-damaged-copy.md) left it open.

**How it showed.** Both nodes kept their data, and opened it again every few seconds. The third node, which was behind, never caught up.

**Cause.** Each new broker did the very work that had ended the last: a merge, or a client's read.

**Fix.** The process remembers which work met the damage, from the second time on. The next broker leaves that background work out, and starts such a replica as damaged, so that the other node repairs it.
It asks once a second whether others have all of its shards, and then replaces its index. A replica that nobody repairs is tried again after 15 s, and then at doubling intervals.

**A second cause.** The new test still failed. A broker that met the damage before it had served dropped the process's proof that the disk is current, so the next one waited for the absent witness. It now passes that proof on.

**What lost.** To go on in the same broker after a failed job would save some reopenings. But no step of the store was written to be resumed after an error, and a transfer's scan is shared between shards. Leaving out only merges would not help while clients read.

**Limit.** If both nodes are damaged in the same shard, that shard has two bad disks. If the damage is in one of the index's newest tables, checkpoints still fail once 128 have gathered.

**Tests.** `two-damaged-nodes-never-repair-each-other` and `ingestion_goes_on_beside_a_damaged_old_table_that_is_avoided`. The first case, `damaged-nodes-set-everything-aside-for-an-outdated-copy`, passes in 4 minutes.
