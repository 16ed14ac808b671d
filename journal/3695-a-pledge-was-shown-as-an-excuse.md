# A pledge was shown as an excuse

`failover::with_one_of_three_away_for_long_the_others_restart_unaided` failed once in CI at `6ce9ddb5`, after passing in every run before.
With 16 copies at once on eight cores and a fast disk, it failed in 59 of 64 runs.

The nodes' logs gave the cause. Node 1 pledged its excuse at 24.477 s, was killed, and had recovered at 24.509 s. An excuse is granted only after a
witness has recorded the pledge, which took 75 ms on the other node. A node that restarts before that needs the absent witness, by design.

The test had waited for the gauge `excused_witnesses`, whose help read "Absent disk witnesses without which this node can restart". But the gauge counts
a pledge too, because `cluster wait` must not return while one can still be granted. So one number answered two questions, and gave an operator the wrong
answer to one of them. The test passed only where its sends took longer than the grant.

| Option | Verdict |
|---|---|
| Count only granted excuses | `cluster wait`, the benchmark and the simulator ask whether the node depends on the other half, which a pledge already makes true. The manual also says "has excused or is excusing". |
| Start on a pledge | Unsafe: an older copy of the disk would still count the absent witness. |
| **A second gauge, `dispensable_witnesses`** | It rises once the grant is on the disk. The first gauge's help now agrees with the manual. |

The test waits for the new gauge, and is otherwise unchanged. It then passed 64 of 64 runs in the same way, with its folders in memory.
A first series on the disk had 16 failures, all `DISK_FULL`, since the machine had run out of room.

Our own fix caused this: entry 3540 made the gauge count pledges.
