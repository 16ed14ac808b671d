# A flood of arrays still moves leaders now and then

**How it showed.** In [the tenth check](1200-the-tenth-check.md), `array-amplification` counted 43 elections. It failed in three of four runs at a load of 150 on 32 cores, and fd3bc17 did the same. It failed once more beside a few other cases, and passed on a quiet machine.
No call of the bystander failed, and the slowest took 2 s.

**Cause.** Not found. The count is about that of the shards which one node leads, so one node seems to lose or hand over all of its own. The growth of the disks, which [601](601-arrays-of-tiny-elements.md) fixed, stays bounded.

**Fix.** None has been tried. It is open, and the case is expected to fail now and then.
