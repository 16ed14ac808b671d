# 2660. The remaining limits of clocks, buckets and counts, checked

Someone who had not written these arguments checked them.

| Limit | Verdict |
|---|---|
| Late ends between two drifting clocks ([553](553-two-clocks-that-nothing-tells-apart.md)), and over slow links ([683](683-what-slow-links-cannot-tell.md)) | They hold, as [entry 2229](2229-what-clocks-cannot-promise.md) found. Entries 751 and 754 are not about clocks. |
| Two rebooted nodes wait for clocks that are over 9 s apart ([555](555-serving-between-two-clocks-after-a-reboot.md)) | It holds. Either clock may be right, so to serve they must keep what has expired by the later one, or end what lives by the earlier. Only a wait answers nothing wrongly. |
| A change of `history` is answered only once the bucket works | No fix is possible. The answer says that every channel keeps to the new `history`. Which of an extent's messages are too old is only in its pack, so a guess would either keep or lose some. |
| A partly dead extent is not erased while the bucket fails ([2228](2228-two-limits-of-erasure.md)) | It holds for existing packs while reads fail. It does not while only writes fail, since the living messages could be fetched, but the log has no way to take them back. New packs could chain their keys and still be compressed, newest message first. Both need new stored formats, and neither was built. It stays open as `a-failing-bucket-delays-an-erasure`. |
| Limits lag on a node with over 32,768 pairs of a replica and a limited topic with channels | A fix is possible, by telling only the counts that have changed. That needs seats to acknowledge what they have, and was not built. To put changed shards first would fail under load, when all have changed. It was an assumption, and is now a known issue: `every_count_reaches_a_seat_within_two_heartbeats`. |
| Seed 23540117 at `eba81fa4`, in which a suspension was 402 ms late | A single node was paused for 3.2 s, and its only wall clock leapt meanwhile. Nothing then tells the pause's length to within an eighth, so the span counted from the latest. The documents allow that, but the judge does not excuse it, and was left as it is. |
