# A split was taken beside a full disk and a hung one

**Found by** an independent test of the core: `a-split-beside-a-full-and-a-hung-disk-stops-the-upper-half`.

**How it showed.** The upper half had no majority, so its reads and deletes stopped.

**Cause.** The check of an order to split counted every node that sends heartbeats and has room.

**Fix.** Beside a full node, it counts only those that serve and would lead.

**Test.** `no_split_is_taken_beside_a_full_disk_and_a_hung_one`.
