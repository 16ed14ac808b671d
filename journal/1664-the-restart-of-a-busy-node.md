# The restart of a busy node

**The problem.** A restart must take no longer than at `4c8de10f`, and had not been timed since. These are single runs on a 32-core EPYC machine, with at most 0.01 cores stolen.

| Time until the node serves, in ms | `4c8de10f` | With [1660](1660-what-a-stream-costs-the-index.md) to 1663 |
|---|---|---|
| `dense`, five kills 4 s apart | 132, 185, 192, 195, 247 | 306, 290, 289, 196, 193 |
| `tokens` at 2M a second, one kill | | 527 |

A trace of a start's system calls showed three costs:

| Cost | Change |
|---|---|
| 5 to 6 ms to remove each spare, on a file system that discards. A busy node now has up to 64, and had 4. | Reclaiming removes them, after the start. |
| 14 ms to read each segment, and 5 ms to check it. A start reads up to six. | Four are read at once. |
| A lookup for each of 18,000 sessions | None. `4c8de10f` has it too. |

**The one run after these changes was worse.** At 2M a second the node served after 795 ms, and the longest stall was 5.0 s, against 1.2 s before. That cluster was already behind when the measured time began:
0.57 cores were stolen, the logs made a quarter as many syncs, and half of their files were new. So it shows no gain, and the goal counts as missed. `dense` was not run again.

A node that is behind also has more to replay, since its checkpoint takes longer. Applying that on several workers is the next thing to try.

## Background threads woke for every sync

In `light`, three background threads took 0.8 cores in all, against 0.3 at `4c8de10f`. A thread that a write had woken made its step and waited for the next write at once. It now rests for 100 ms first. The gain has not been timed.
