# The check of elections, splits, large frames and gaps

The changes of 3700, 3740 to 3744 and 3760 to 3764 were read against the promises by somebody who had not written them. No fault was found in them.
The admission of frames, the refusal of old sends and the restore's gap were only read.

| Suspicion | Result |
|---|---|
| An idle leader postpones a split for ever, since nothing advances it | It splits in about 4 s, with syncs of 400 ms. |
| A fault during that postponement loses something | 72 runs were judged sound: restarts, a pause, an emptied leader or follower, power lost everywhere, a full disk, a drain, a second order, and withheld descriptions. |
| A restored control group never logs its gap, and stamps no time | It is founded afresh, and has neither flag. |
| A backup takes the new tombstones of 3760 for messages that have gone | It stops as damaged. |

## Three tests that had been changed after they failed

**The emptied witness and the move** ([3762](3762-which-waits-beside-an-emptied-witness-are-needed.md)). The proof holds, but the test asked less than it says. It looked at status once, after 25 s, had one seed,
and sent nothing while no write may be confirmed. It now looks every second from 11 s on, has four seeds, and requires that a send is not confirmed.
The first form of that sent at the moment of the fault, and was confirmed. That is the second which the assumption on disks allows, so it now sends after 1 s.

**The election beside a slow disk** ([3763](3763-an-election-waits-for-its-syncs.md)). These are the syncs from the leader's death to a new one, in four phases:

| A sync takes | One slow survivor | Both slow | Elections with both slow |
|---|---|---|---|
| 0.49 s | 1.1 to 1.8 | 4.1 to 5.4 | 1 |
| 1 s | 1.0 to 2.0 | 5.1 to 6.8 | 1 |
| 1.7 s | 1.1 to 1.8 | 6.1 to 7.6 | 1 or 2 |
| 2.5 s | 1.0 to 2.0 | 6.0 to 14.3 | 1 to 3 |
| 4 s | 4.0 to 4.8 | 8.0 to 12.8 | 1 or 2 |

Leaving out two slow survivors was right, since split votes begin only far beyond the assumption on syncs. But the limit of six syncs was three times what two of the three cases take.
It is now two syncs for those and five for the slowest, and half a second.

**The restart without an absent witness** (3695) is as strict as it was. It waits for the state that the promise is about, and a unit test ties the gauge to the disk.

The bug of [3011](3011-a-node-dropped-an-empty-replica-early.md) still has no script.
