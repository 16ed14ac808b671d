# An import filled narrow links, and leaders stepped down

**Found by** an independent test, as `a-bulk-import-over-narrow-links-unseats-leaders`. `38686322` has it too.

**Cause.** A node accepts 64 MiB that are not applied, which is over 5 s of a link of 100 Mbit/s. Heartbeats and confirmations wait behind that.

**Fix.** Every 20 ms the node compares what waits on each link with what the other machine has acknowledged. While a shard needs a link whose queue takes over 0.2 s, it refuses the sends of sessions that have over 32 KiB on their way, or 128 KiB in a single call.
Without that exception, a light subject lost a third of its prompts of 40 KB (`small-sends-on-a-narrow-link-shut-out-large-ones`). It still loses larger ones, since sessions are judged and not subjects.

| At 12 MiB/s, on a busy machine | A bystander's failed sends, of 500 | Leaders that stepped down |
|---|---|---|
| Before, in four runs | 189 to 269 | 56 to 172 |
| Refusing while both followers' links are congested, in two runs | 1; 73 | 42; 40 |
| **Refusing while either is, and the other has been within 2 s,** with 60 and with 18 shards | 0; 0 | 0; 0 |

The second row held the better link at 0.5 s, while the other's queue grew to 100 MB. A limit by the shard's own pace of commits was not tried: it cannot tell a narrow link from a slow sync or a long way, where a large backlog is right.

**Cost.** If an import fills all links, it goes at the pace of the narrowest. The importer's sends beyond the links' capacity still end at their deadlines. Followers still gave leaders up 34 and 3 times in those two runs.

**Tests.** `the_same_queue_congests_a_narrow_link_and_not_a_wide_one`, and the case, in the nightly run. The simulator has no such signal.
