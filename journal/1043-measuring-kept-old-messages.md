# Measuring a split kept old messages

**How it showed.** A tester of [1042](1042-messages-that-had-gone-still-counted.md) shortened the `history` of a channel with 100,000 small messages, on disks that take 1 ms for a read.
The call timed out, as did one for another topic, and the messages stayed for 2.5 times the new `history`. `measuring-keeps-old-messages` shows that.

**Cause.** The split was logged only after every message in it had been read. A limit in bytes hardly bounds their number.

**First fix.** A shard's pass spent at most 2 s on measuring, and then logged its splits without sizes. Their bytes counted towards the limit for up to the new `history`, so sends were wrongly refused.

**Fix.** The lengths [come from the index](1042-messages-that-had-gone-still-counted.md), and the limit of 2 s has gone.

**Test.** The case failed in two of two runs, and now passes. It also requires that the messages which have gone no longer count. The simulator does not slow single reads, so `scripts/test` runs it.
