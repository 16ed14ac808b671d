# Measuring a split kept old messages

**How it showed.** A tester of [1042](1042-messages-that-had-gone-still-counted.md) shortened the `history` of a channel with 100,000 small messages, on disks that take 1 ms for a read.
The call timed out, as did one for another topic, and the messages stayed for 2.5 times the new `history`. `measuring-keeps-old-messages` shows that.

**Cause.** The split was logged only after every message in it had been read. A limit in bytes hardly bounds their number.

**Fix.** A shard's pass spends at most 2 s on measuring, and then logs its splits without sizes.

**Cost.** The bytes of those splits count towards the limit for up to the new `history`, as all did before 1042. Taking the lengths from the index would be quicker, and has not been tried.

**Test.** The case failed in two of two runs, and now passes. The simulator does not slow single reads, so `scripts/test` runs it.
