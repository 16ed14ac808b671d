# The bad seconds of three nodes

## The problem

With their folders in memory, three nodes of `38686322` carried 3M a second with worst windows of 481, 196 and 48 ms. At 2M on the disk they had 34 to 39 ms, against a target of 25. Nobody had traced those seconds.

The commit "Try tracing the long steps and the bad seconds of three nodes" logs every step, pause, batch and background job of over 8 ms, and matches those with samples of `perf` and with each second's stages.
All runs had 32 cores of an EPYC of family 25 to themselves. There were five such machines, so compare figures only within a table.

## What the bad seconds have

| Cause | The measurement | What was done |
|---|---|---|
| **The host takes cores.** | In one run at 3M, seconds had p99s of 32 to 37 ms with under 0.25 stolen cores. With 3 to 7 stolen, sends failed within four seconds. In another, 1.5 stolen cores gave 95 to 108 ms. | Nothing can be. |
| **The machine touches memory for the first time.** A tmpfs needs 8 GB of it. | In a machine's first run, batches took up to 295 ms, and 39% of the CPU time in those of over 20 ms was the clearing of pages. Sends waited for 10 s. The next run had no batch of over 40 ms. That fits the falling order of 481, 196 and 48, though those runs were not traced. | The method touches 48 GiB first. |
| **The allocator gives back what is needed again at once.** | Workers had 5,000 to 8,500 page faults a second. | [5031](5031-a-peak-keeps-its-freed-memory.md) |
| **Merges take workers' cores.** | Most of the worst calm seconds had two merges at once. Workers then waited for 1.3 to 1.7 cores, against 0.6 to 1.0 over the run. | [5032](5032-background-work-stands-back.md) |
| **The shared disk stands still.** | At 2M with 1.8 to 2.7 stolen cores, all three logs had batches of 17 to 38 ms, of which a fifth or less was CPU time. | Nothing. |

Long steps had the same profile as all steps, so tables' growth and checkpoints' slices are no cause. Calm runs had almost no pause of over 8 ms. **One control step took 43 ms, and is not explained.** It was in a trial of 5032, whose threads may hold a lock that the step needs.

## The fixes since `38686322`

`12d643ee` alternated with `38686322`, for 14 s of `tokens` at 2M and 6 s of `dense`. The last pair ran beside `perf`.

| | `38686322` | `12d643ee` |
|---|---|---|
| 2M: CPU, µs | 7.58; 7.40; 7.65 | 7.68; 7.59; 7.87 |
| Median; worst window, ms | 11.3; 10.9; 11.3 and 20.0; 22.5; 21.9 | 12.2; 11.1; 12.0 and 22.0; 22.4; 24.3 |
| Stolen cores | 0.18; 0.03; 0.02 | 0.52; 0.03; 0.03 |
| `dense`: CPU, µs; worst window, ms | 90; 91; 91 and 6.8; 7.0; 6.6 | 91; 91; 87 and 6.7; 6.7; 5.6 |

So the fixes cost about 2% of the CPU at 2M. The profiles have no new function, and the apply path's share rose by half a point. No single fix could be blamed.

## Fewer waits for memory

A send's outcome and its run were passed through the stack, where a wide load waits for every store before it. They are now written in place, and the lists that grow with each message are fetched ahead, as are a checkpoint's runs.
At 2M these shares of the workers' samples fell: applying from 13.7 to 12.8%, `memmove` from 5.9 to 4.9, and the outcomes' queue from 1.9 to 1.0. Writing runs fell from 19 to 12% of a checkpoint.
The two profiles are of different machines, and the second has 5031 too. It is about what the fixes had cost.

## Before and after

`bench/figures` ran both builds in turn under the same generator, with default settings, as root. No send failed, and no run had a violation.

| Load | Build | Median, ms | Worst window, ms | CPU, µs | Largest node, MB | Stolen cores |
|---|---|---|---|---|---|---|
| 2M for 60 s | `38686322` | 13.3; 10.9; 10.9 | 41.2; 22.4; 21.1 | 7.8; 7.6; 7.5 | 1,203; 1,217; 1,194 | 0.74; 0.01; 0.01 |
| | `b58a71e6` | 10.6; 11.0; 10.4 | **20.1; 22.1; 20.2** | 7.5; 7.8; 7.2 | 1,382; 1,512; 1,327 | 0.01; 0.01; 0.00 |
| 3M for 60 s, in memory | `38686322` | 21.9; 15.3; 14.3 | 105.5; 38.1; 36.1 | 6.0; 6.1; 6.0 | 1,321; 1,278; 1,266 | 0.72; 0.00; 0.00 |
| | `b58a71e6` | 13.4; 14.2; 13.7 | **30.8; 32.3; 31.5** | 6.1; 6.2; 6.1 | 1,654; 1,901; 1,629 | 0.00; 0.01; 0.00 |
| `dense` | `38686322` | 3.3; 3.1; 3.2 | 6.2; 6.1; 6.1 | 89; 87; 89 | 670; 700; 680 | 0.00; 0.00; 0.00 |
| | `b58a71e6` | 3.3; 2.9; 3.2 | 8.9; 5.5; 6.0 | 88; 85; 89 | 668; 679; 694 | 0.01; 0.00; 0.01 |

**Both targets are met, but on this calm host the old build met them too.** Its first round was disturbed, and is no fair pair. The gain is 15% of the worst window at 3M, and within the spread at 2M. CPU is as before.

The stages are from trials, as the mean and the slowest 1% in ms. [4050](4050-where-the-time-goes-on-three-nodes.md) counts the limit.

| Stage | The limit | 3M before, 0.58 stolen | 3M without 5031 and 5032, 0.04 stolen | 3M with 5031, 0.02 stolen | 2M with 5031, and 5032 half of the time, 0.30 stolen |
|---|---|---|---|---|---|
| The generator, at both ends | 1.0 | 2.6 | 2.0 | 2.0 | 1.4 |
| In the socket | 1.0 | 5.2; 24 | 3.5; 9.7 | 3.4; 9.1 | 2.9; 7.3 |
| In the mailbox | 0.2 | 1.3; 8.1 | 0.5; 3.8 | 0.5; 3.1 | 0.4; 2.3 |
| From the proposal until it is applied | 3.0 | 13; 46 | 5.3; 16 | 4.8; 14 | 5.3; 18 |
| Waiting for the client's write | 1.5 | 7.5; 24 | 3.7; 13 | 3.4; 12 | 2.6; 9.2 |
| **The median** | **6.7** | **29.1** | **15.5** | **14.9** | **12.9** |
| Workers: computing; in the kernel; waiting for a core | | 11.3; 3.4; 1.5 | 11.0; 4.1; 0.8 | 11.0; 4.0; 0.8 | 9.0; 4.5; 0.9 |

## What stands in the way

1. **3M has no slack for the host.** The nodes use 18 of their 22 cores, and the generator 9.7 of its 10.
2. **Over two fifths of the wait at 2M are the clients' interval,** in the socket and before the write. A third of the workers' time is the kernel's, so a shorter interval needs fewer packets first.
3. **The workers' profile is flat.** Applying has 13%, delivering 5%, copies 5% and admitting 4%. A saving there goes into shorter steps, and does not show as CPU for a message.
