# Splits left a small budget no room for a new client

**Found by** seed 2000026400035, among others.

**Cause.** Each split copies a shard's sessions, and also lowers every shard's part of the budget. With a few dozen KiB, the clients that were there filled it for good.

**Fix.** Splits lower no shard's part below 128 KiB, or below what it was if that is less.

**Test.** `splits_do_not_shrink_a_very_small_budget`.

**Cost.** A node may pass such a budget, by at most 128 KiB for each replica. The default is never passed.
