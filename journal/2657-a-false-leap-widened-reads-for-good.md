# 2657. A false leap widened reads for good

**How it showed.** An independent test of clocks set all of them 10 s ahead for 25 s. Long after they had come back, a read since a time began 9.7 s early, or was refused as `NOT_HELD`. The fix in [entry 2224](2224-clocks-set-forward-hid-messages.md) had caused it.

**Cause.** Only the dates that lay in the future counted as refuted. A leap that lasts longer than its size leaves older ones.

**Fix.** Each node knows, and saves, since when its bounds have not moved towards clocks that were ahead. If the clocks agree with the bounds again, every leap since then has come back, and a new command drops all those dates.

**Rejected.** To drop every date when the clocks agree would hide messages after a leap that a reboot or a long pause has made the cluster follow.

**Test.** The case `a-past-leap-widens-reads-since-for-good`.

**What no fix can cover.** If all machines reboot during a leap, nothing tells whether the clocks came back meanwhile, so those dates stay.
