# The audit of relays failed because its own clients were starved

**The problem.** In [the ninth check](1100-the-ninth-check.md), `audit-relays` (seed 1100103) failed at a load of 135 on 32 cores. A pool left 879 of 1,357 channels unread after 30 s, and one `cluster status` failed after 6.7 s.
Its records were not kept. The audit runs under `nice`, so either the nodes or its own clients and balancer may have been too slow.

**The runs,** all with that seed and one release build from before the fixes of 1101 and 1102:

| What was held back | Load | Result |
|---|---|---|
| Nothing | 80 to 125 | Held |
| The audit's processes shared two cores, or one | 75 to 200 | Both held |
| All five nodes shared one core | 90 to 200 | Held |
| Only the recorders and the balancer ran under `nice` | 170 to 245 | Both symptoms. 10 of 73 runs of `cluster status` failed, four of them after 6.4 or 6.5 s. In the last step the pools left all 1,027 channels unread. The run then timed out without a verdict. |
| Everything ran under `nice` | 170 to 245 | 30 of 65 runs of `cluster status` failed. The run was stopped before the pools' last step. |

In the fourth row, the recorders and the balancer waited for a core 20 times as long as they ran, and the nodes under 4 times. In the pools' last step the recorder's median call took 7 s, as in the failed run.

**The conclusion.** Starving the audit's own processes is enough for both symptoms, and putting the nodes on one core gave neither. `cluster status` gives its one address, here the starved balancer, two tries of 3 s.
So the machine is taken to have been at fault, and nothing was changed. That is an inference from like symptoms. The nodes were not idle in any of these runs, and the first run stays recorded as failed.
