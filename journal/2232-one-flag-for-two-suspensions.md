# 2232. One flag stood for two suspensions, and none for a third

**How it showed.** An independent test of the fix in [entry 2223](2223-corrected-clocks-moved-resume-times-and-expiry.md) set fast clocks right. A holder's duration under an operator's time, or the reverse, then ended late by the correction.
A suspension ended early by as much if its topic had no group for a moment.

**Cause.** A cursor had one flag for both of its suspensions. A record without cursors had none.

**Fix.** A cursor keeps the time of day by itself, and says whether the operator gave one. A record without groups keeps that too.

**Tests.** In `leaps`, `a_duration_is_not_lengthened_by_another_s_suspension_until_a_time` and `a_suspension_that_awaits_a_group_goes_by_clocks_that_have_been_set_right`.
The cases `two-kinds-of-suspension-add-the-clocks-correction` and `a-suspension-without-groups-ignores-corrected-clocks`.

**Cost.** Six more bytes in the record of a channel that is suspended until a time.
