# A leader whose disk hangs finds no successor beside a slow disk

**How it showed.** The checker of the promises found it in [the ninth check](1100-the-ninth-check.md). Each sync of one node took a second, and then those of another hung. The hung node's shards stopped for the whole hang,
in six of six faults. An earlier build did the same. Without the slow disk they served after 0.6 s.

**Cause,** by reading. A leader hands over only to a node that is not reluctant. The slow node is reluctant, and so is the third, because one of its witnesses hangs and the other is slow. The leader keeps beating, so nobody stands for election.

**Not fixed,** and not yet tried. A leader whose oldest write has waited for some seconds could hand over to any serving voter that keeps up.

**Test.** `slow-disk-and-a-hung-disk-under-load` is expected to fail.
