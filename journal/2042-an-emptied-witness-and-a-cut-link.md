# An emptied node and its peers waited for each other beside a cut link

**Found by** seed 22814013, in [1395](1395-breaking-the-restore.md).

**How it showed.** Of four nodes, one was emptied, and two others could not reach each other. No shard served until the link was mended.

**Cause.** Those two needed the emptied node's records to confirm writes, and it waited for leaders before it gave any. [1120](1120-a-returned-volume-revived-an-excuse.md) breaks that circle only for a start and for the end of an excuse.

**Fix.** A node that has lacked witnesses for 3 s also says that it awaits the record. The emptied node's rule is unchanged: it begins once a majority of each shard's voters runs on accepted disks. Its records still count for nothing before that.

**Test.** `four_nodes_serve_beside_an_emptied_disk_and_one_cut_link`, which was an expected failure.

**Still open.** In the story of [1500](1500-the-check-of-workers-and-erasure.md), one shard really has no majority without the emptied node's former disk. To begin would condemn that disk, which may only be unmounted, and leave nothing but a salvage.
