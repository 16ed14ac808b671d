# An emptied node and its peers wait for each other beside a cut link, and the fix was worse

**Found by** seed 22814013, in [1395](1395-breaking-the-restore.md).

**How it shows.** Of four nodes, one is emptied, and two others can't reach each other. Those two need the emptied node's records to confirm writes, and it waits for leaders before it gives any.

**What was tried.** [1120](1120-a-returned-volume-revived-an-excuse.md) lets the emptied node begin once a majority of each shard's voters runs, if a peer needs its record to start. The attempt allowed that also for a peer that had lacked witnesses for 3 s.
The script `four_nodes_serve_beside_an_emptied_disk_and_one_cut_link` then passed.

**Why it was undone.** An independent test found `an-empty-folder-beside-a-hung-disk-condemns-its-volume`. Voters that run may still be unable to elect a leader, because of that very cut or a hung disk.
The node's first run then condemned a volume that had only been unmounted, and that a shard needed. A salvage lost 15 of 15 acknowledged messages. That case is now a test.

**Why no narrower rule helps.** If the emptied node shares a shard with both ends of the cut, that shard can serve only with its former disk. To begin gives that disk up, and to count records without beginning loses data, as in 1120.
Only an operator knows whether the disk is gone, and says so by a vouch. The same holds beside a dead node, as in [1500](1500-the-check-of-workers-and-erasure.md) and seed 12100014.
