# Which waits are assumptions

This is a second reading of [2605](2605-waits-that-no-protocol-avoids.md).

**Two of four replicas in a move** stays an assumption. The pair that may serve before a move and the pair that may after it are disjoint, and no message tells both at the same moment.
To drop the old replica before the new one votes would only make a single failure stop the shard. The test had come to pause the two nodes, where it used to cut them off. It now does both.

**Too few witnesses** stays. A node that has been rolled back looks the same as one that has not, to all witnesses but those that recorded its last write. So either that write waits or the start does.

**A failover beside very slow disks or links** is a known issue again. Only a sync or a round trip that takes most of the 10 s has been shown to be too slow for any protocol.
With syncs of 2.5 s, this one takes 33 s, and 18 s pass before there is a leader. `a_killed_leader_is_replaced_in_time_beside_a_very_slow_disk` is back as an expected failure.

The waits of [2604](2604-waits-that-are-still-open.md) were read again too. None has a small fix, none was tried, and each has its expected failure.
