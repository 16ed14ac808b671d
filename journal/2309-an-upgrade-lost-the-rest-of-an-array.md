# An upgrade lost the rest of an array

**Found by** an independent test of the fix in [2301](2301-a-quota-decided-how-an-array-was-cut.md), as `an-upgrade-loses-the-rest-of-an-array`.

**How it showed.** `a6452b6b` half stored an array under a quota. After an upgrade, the producer's repeat went whole and got 204.

**Cause.** The shard calls part 0 a repeat whether or not more parts are due.

**Fix.** If an array that could have had parts is called the repeat of its producer's last seq, the server repeats it in parts too. They are all repeats if it was stored whole.
A new verdict would have changed what old entries do when they are replayed, and would only have refused.

**Cost.** The repeat of an array of over 5,000 elements or 1 MiB takes two or three more calls.

**Test.** `bursts::a_repeat_that_fits_one_append_completes_an_array_that_was_begun_in_parts`.
