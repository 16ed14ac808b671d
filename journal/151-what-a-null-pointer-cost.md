# What a null pointer cost

**The problem.** A channel without a form was to be no slower. Its record has the same bytes, and its calls only test a pointer and a bit more, so that seemed safe.
A measurement said otherwise.

It was a throwaway test of `State` alone, in a release build: entries of 200 sends of 100 bytes, and of 200 commits, on 200 held channels, 4,000 times.
The figure is the tenth percentile of the time to prepare and apply a call, in nanoseconds, pinned to one core of a busy machine. Builds ran alternately, three to seven times.

| Build | Send | Commit |
|---|---|---|
| Before (bbe65a6), but for one run of 299 and 294 | 259-261 | 254-256 |
| With appends and the topic `streams` (07b1c25) | 265-269 | 266-274 |
| With follows and leases too | 266-274 | 271-281 |
| Topics searched in turn up to eight, and a slot's topic parsed once | 263-265 | 271-275 |
| **Also no arrays on the way of a record's encoding, and a change's decoding inlined** | **255-259** | **248-252** |

**The wrong guess** was the second topic, which adds a step to a binary search that each call makes four times. Mending that gave a send about 5 ns and a commit next to nothing.
The profile then showed a sixth of `Record::encode` on one instruction: a wide load of four numbers that had just been stored one by one, to be compared with zero.
That was older than forms. So the new tests still cost what they cost, and an old stall pays for them.

**Not measured here:** the leader's side of a call, and `dense` as a whole.
