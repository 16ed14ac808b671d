# 3153. A false return of the clocks dropped a correction's dates

**Found by** an independent test of clocks ([2511](2511-two-corrections-of-slow-clocks.md)). The fix in [2657](2657-a-false-leap-widened-reads-for-good.md) had caused it.

**Cause.** When corrected clocks showed their old time again, the leader logged that the leap had been false. Nothing took that back.

**Fix.** Each node saves when the last leap ahead began, and its size. A leap to the same time within ten minutes continues it, and each leader then logs the whole period again, with the break.

**What failed.** The first try joined any two leaps ahead. Seeds 23000003, 23000011 and 23000085 then began reads too early, among messages that had been sent between two false leaps.

**Rejected.** To drop the dates only after ten minutes would widen reads for that long after every false leap, and for good if the leader rebooted meanwhile.

**Cost.** Two false leaps of the same size widen reads between them, while the second lasts.

**Tests.** `leaps::a_read_since_a_time_leaves_nothing_out_after_corrected_clocks_have_briefly_shown_their_old_time`, and the case `clocks-that-fall-back-forget-a-correction-s-dates`.
