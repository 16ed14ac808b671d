# 5104. The judge of repairs knew only the damaged node's excuse

**Found by** seed 2000013000008, whose course had changed: "a healed cluster takes no calls".

**Cause.** The play cuts one replica off, fails a second, and damages the third. Node 2 was none of those, but its only two witnesses were the first two. It excused the one that was cut off, and then lost the one that it relied on.
So it confirmed no writes, and its shard with the absent node stopped. The manual lists that wait ("An excused witness returns after the other half has failed"), and the judge allowed it for the damaged node alone.

**Change.** The same conditions now count for any other node, and excuse only the shards that have no majority without it. All other shards, and the repair itself, are judged as before. The product is unchanged.

A second reading found that it excuses no wait that promise 11 and the table of second failures do not. A bystander counts only if the cut was long enough for an excuse, most of its witnesses are the two failed nodes, and it reports both an excuse and a lack; a shard is skipped only if two of its three nodes are absent or so bound, and the cluster must still be whole after healing.
The log agrees: node 2 had the witnesses 3 and 4, excused 4 and lost 3, and the shards that it shared with 3 stopped committing.
