# A raised quota lost the rest of an array

**Found by** an independent test of HTTP and quotas, as `a-raised-quota-loses-the-rest-of-an-array`.

**How it showed.** A producer posted 8,000 elements under a quota of 100 a second, and got 504 with 5,000 stored. After the quota was raised its repeat got 204, and the other 3,000 were never stored.

**Cause.** The server tried every array whole, and fell back to parts on any 413, also the quota's. The repeat went whole, as part 0 of its seq, which the shard had seen.

**Fix.** How an array is cut depends only on the request. `fit_one_append` decides that before the first call, from the elements and the channel's name, and there is no fallback.

**Cost.** An array that fits one append and is over a minute's worth of a quota now gets the documented 413. [2308](2308-an-array-within-the-limits-was-cut.md) and [2309](2309-an-upgrade-lost-the-rest-of-an-array.md) have what this fix got wrong at first.

**Test.** `quotas::a_quota_does_not_decide_how_an_array_is_cut`.
