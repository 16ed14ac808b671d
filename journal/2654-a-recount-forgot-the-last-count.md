# 2654. A recount forgot the last count

**How it showed.** An independent test of splits changed the `history` of a topic with room for 10 more of its 200,000 channels. It took new ones for as long as it was being counted.

**Cause.** The count began at zero, and the limits went by it.

**Fix.** The stats keep the last count of channels and unread bytes, and take each record off it as that is written again. Limits go by the sum of both. Each half of a split takes half, if there were at least 1,000 channels.
Fewer may divide so unevenly that a guess would refuse sends wrongly, and are counted in a moment.

**Test.** The case `a-large-topic-passes-its-limit-in-a-recount`.

**Cost.** A channel that expires before the recount reaches it counts until that ends. Between the ends of two halves' recounts, the sum is out by their difference. Two stored fields.
