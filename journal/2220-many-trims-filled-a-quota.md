# 2220. Many trims filled a quota

**How it showed.** An independent test of the fixes trimmed 6,000 cold channels of one subject, whose small sends were then refused for minutes.

**Cause.** Resealing shrank each extent at once, and [entry 2208](2208-trimmed-turns-filled-a-quota.md) shrank its stamp only later, one channel for each tick. The difference counted as on the disks.

**Fix.** A resealed extent and its discount are logged together. A channel that is wholly in the bucket counts no messages. Up to 256 discounts are in the log at once.

**Tests.** `cold_history::many_trims_free_their_bytes_at_once` in the simulator, and the case `many-trims-fill-a-quota`.

**Cost.** A leader keeps up to 16,384 names of trimmed channels. Any more wait for the next count.
