# 2217. A slow link stopped resealing

**How it showed.** An independent test of the fixes trimmed 16 conversations of 1 MiB behind a link of 10 Mbit/s, and no erase ended. [Entry 2207](2207-one-pack-held-up-moves-and-erasure.md) caused it.

**Cause.** Sixteen fetches shared the link and the same 8 s, and all ran out of time in every pass.

**Fix.** One batch has no more bytes than one whole extent.

**Tests.** `a_link_that_carries_one_extent_in_time_is_enough_to_reseal_many` in the simulator, and the case `a-slow-link-stops-resealing`.

**Cost.** Large extents are resealed one at a time.
