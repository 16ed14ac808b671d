# The core that takes the disk's interrupts

## The problem

Without any fault or stolen time, `tokens-slice` had single seconds with a p99 of 100 to 380 ms. Earlier entries blamed merges or the shared disk, and left them untraced.

I logged every step and sync of over 25 ms with its CPU time, and read each second's waits by node.

1. In two calm runs, 14 of the 18 worst seconds outside a fault belonged to node 6 alone. Its steps took 30 to 120 ms, five sixths of it as CPU time, and its syncs were not the longest waits.
2. With the folders in memory, no such second was left.
3. Node 6 has cores 28 to 31, and all of the disk's interrupts go to core 31. A later run logged the core, and the longest steps of all three such seconds were on 31.

The kernel counts an interrupt's time as the running thread's, so the scheduler sees no reason to move the worker. The benchmark has long kept its generator off that core, and so gave it to the nodes.
On a shared machine, a plain loop did 35% and 1% less there in two tries beside 11,000 interrupts a second. That does not explain such long steps by itself. I infer that a worker which falls behind gets more input in each step.

## Options

| Option | Verdict |
|---|---|
| The benchmark leaves that core out | It would hide what any machine with a single-queue disk can meet. |
| Follow the interrupts' present rate | It reads a large table again and again, for a core that seldom changes. |
| **Workers keep off a core that has taken over half of all devices' interrupts since the machine started** | Chosen. They take at most three quarters of the cores anyway, so a node of four or more loses no worker. Smaller nodes are left alone. |

## What it gains by itself

These are runs of 70 s in this order, with a zone paused from second 35 to 47, and one build with a switch. No send failed, and none had a violation.

| | Off that core | On it | Off that core |
|---|---|---|---|
| Cores that the host took | 3.3 | 1.0 | 1.2 |
| Of the five worst seconds outside the fault, those of node 6 alone, with their p99 | None | 170, 105, 59 ms | None |
| The worst window's p99 | 73 ms | 119 ms | **211 ms** |
| Median | 12 ms | 7.4 ms | 9.2 ms |

**That kind of second is gone, but a gain in the worst window is not shown.** The host was disturbed in all three, and the 211 ms are one second in which several nodes' syncs took 155 to 267 ms.
An earlier pair had 12 and 4.7 cores stolen, and shows nothing. Six nodes share this disk, so a machine with one node has a sixth of the interrupts, and will gain less. `tokens` on three nodes was not run with the change.
