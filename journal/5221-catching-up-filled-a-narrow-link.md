# Catching up filled a narrow link, and the only leader stepped down

**Found by** an independent test, as `catching-up-over-a-narrow-link-stops-shards`. `38686322` has it too.

**Cause.** Each shard had an append of 512 KiB on its way to a returning follower, and 2 MiB more in memory that went at once. With 60 shards, heartbeats and votes waited behind 30 MB or more, as in [5219](5219-an-import-filled-narrow-links.md).

**Fix.** Leaders read entries back only while under 1 MiB of those wait for the link, or under 0.2 s by its last 20 ms. At first live entries counted too, and left nothing for feeding (`an-import-keeps-other-shards-from-catching-up`). For a follower that is absent they keep 128 KiB in memory, so that the rest passes that limit too.

| 100 MB missed, 50 Mbit/s, 60 shards. The link needs 16 s. | Until all shards served | Leaders that stepped down |
|---|---|---|
| Before | 55 s | 159 |
| Only the limit on reading back | 33 s | 35 |
| **Both,** with 64 KiB | 15 s | 0 |

**Cost.** On a wide link the limit takes two or three ticks to open. A follower that has been silent for 0.8 s catches up from the leader's disk, even if it lacks little, or by a transfer if that is smaller. Only Linux tells of a link's pace, and elsewhere there is no limit.

**Tests.** `feeding_fills_any_link_and_keeps_a_narrow_one_s_queue_short`, `live_traffic_leaves_feeding_a_share`, and the cases, in the nightly run.
