# 3154. Durations from after an upgrade passed for format 6's times of day

**Found by** an independent test of the fix in [2658](2658-format-6-s-times-ignored-corrected-clocks.md), which had caused it.

**Cause.** An upgraded shard took all its suspensions for times of day just before its first lead, even those that it had been given since the upgrade.

**Fix.** It now does so before its first suspension for a duration too. So only those of format 6 are taken, whose records do not tell.

**Cost.** Such a shard counts its topics again once, at that suspension.

**Test.** The case `a-leap-back-lengthens-a-duration-after-an-upgrade`, on real folders of that release. It replaces a unit test that spelled out the old order of commands itself, and so could not notice a fix in the leader.
