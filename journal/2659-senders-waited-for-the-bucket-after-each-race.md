# 2659. Senders waited for the bucket after each race

**How it showed.** An independent test of the fix in [entry 2230](2230-writes-beside-a-failing-bucket-were-blind.md) had eight clients write to an old conversation while the bucket failed. One got in every 2 s, and the last were refused.

**Cause.** Each sender that lost the race began afresh, and gave the bucket another 2 s.

**Fix.** A write that has once done without the old records goes on so for as long as it can.

**Test.** The case `senders-beside-a-failing-bucket-take-turns`.
