# Two shards never began to serve

**Found by** seed 6000003620040. It is open, and no fix was tried.

**How it showed.** Two of a shard's three founders never served. One was lost for good. The other still counted as a node with an empty folder, and waited for its lost witness or for a leader, which the third could not become alone. Status named a salvage.

**What it means.** Those shards had never taken a message. By reading its log, it is akin to [the emptied node and its witness](2042-an-emptied-witness-and-a-cut-link.md). Whether the simulator should count a founder that has never served as a bad disk has not been worked out.

**Test.** `a_founder_that_has_never_served_helps_its_shards_after_another_is_lost` is expected to fail.
