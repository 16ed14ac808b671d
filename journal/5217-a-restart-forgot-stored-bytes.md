# A restart forgot stored bytes

**Found by** an independent test ([4519](4519-four-bugs-that-stay-open.md)). Beside 2.4M channels, a subject went from 20.5 to 26.8 MiB of 20.

**Cause.** The former leader's part left the totals at once, and the new one's came at the end of a count.

**Fix.** While any node says that it recounts, each total has a floor: what it was before, and all that has been admitted since. Nodes tell a new seat the totals that they last heard.
Totals by shard would have multiplied every report by the number of shards.

**What failed.** The first form passed its script, which killed a node, and failed the case, which stops one. A stopping node hands over and counts nothing within one period, so its next report had the lower levels and said that no recount was under way.

**Cost.** What is deleted during a recount is free only once all nodes have finished, or after ten minutes.

**Still open.** The totals are only in memory, so a restart of all nodes at once forgets them. A fix must store them, which needs a new format, or refuse every subject with a quota until the count has ended.

**Tests.** `stored_bytes_stay_counted_while_new_leaders_count_slowly`, and `stored_bytes_stay_counted_through_a_restart_of_all_nodes`, which is expected to fail.
