# A restored single node that had restarted passed for current

**How it showed.** A tester of the operator's tools found it, in `restored-lone-disk-passes-for-current`. A single node is backed up and grows to three. The backup is restored, and the node restarts twice.
When the other two returned, nothing was set aside and every shard stopped. After one more restart, acknowledged messages of both sides were gone.

**Cause.** Only marks could prove the disk old. A node without witnesses begins a run at each start, so its mark overtook the one that the others had recorded. Its description's version can overtake theirs likewise.

**Fix.** A lone node is its control group's only voter, so every admission is in its own log before anybody hears of it. If that log has admitted nobody, the node heeds no other node.
A beat from one that knows any mark of it proves the disk old, and the node sets the disk aside for good, as in [908](908-the-restore-of-a-single-node.md). Entries that have not been applied count, so a node that crashed as it let the second one in is not condemned.
The test does not use the description that the node goes by, since it may have taken that from the second node ([907](907-a-lone-disk-asks-its-second-node.md)).

Descriptions are now ordered by their last salvage, then by their last node id, and only then by version. Within one history that is the same order. So the others never take the lone disk's description, and the node
finds theirs to rebuild by. A lone disk that is damaged too keeps no recent log, since without its checkpoint it could no longer tell that it had been alone.

**Cost.** None.

**Tests.** `disasters::a_lone_disk_that_has_overtaken_its_cluster_gives_way_and_is_kept`, with the mutant `lone-disk-overtakes-its-cluster`, and
`a_lone_disk_that_has_overtaken_its_cluster_of_two_never_serves_beside_the_second_node`.
