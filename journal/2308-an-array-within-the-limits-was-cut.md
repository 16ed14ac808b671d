# An array within the limits was cut

**Found by** an independent test of the fix in [2301](2301-a-quota-decided-how-an-array-was-cut.md), as `an-array-within-the-limits-is-cut`. That fix caused it.

**How it showed.** With a name of 210 bytes, an array that used to be stored whole got 413 under a quota, and was half stored at an unread limit.

**Cause.** `fit_one_append` counted 25 bytes for each message's envelope, where the log usually takes 15. The guess that few arrays lie between was no reason to break them.

**Fix.** It counts exactly, but for the topic's id and the append's conditions, which it takes at their smallest. The log takes 41 KiB more for those. So all that ever went whole still does.

**Test.** `bursts::an_array_that_just_fits_the_log_is_stored_whole_or_not_at_all`.
