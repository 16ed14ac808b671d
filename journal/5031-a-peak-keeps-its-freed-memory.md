# A node at its peak keeps its freed memory

## The problem

A node gave freed memory back after 250 ms ([079](079-the-allocators-share.md)). At 3M a second, the workers of three had 5,000 to 8,500 page faults a second, and clearing pages was 14% of their longest steps on a new machine.
Whole huge pages would make far fewer faults. `strace` showed why: when part of a marked huge page is in use again, mimalloc gives the rest back in pieces of 64 KiB. So it splits just the pages that are most in use.
After 10 s of load, 23% of a node's memory was in small pages.

[4321](4321-the-disk-is-a-cache-up-to-7-gb.md) had tried keeping the memory, and shown no gain at 2M.

## The options

Each pair ran in a row on one machine, for 15 or 16 s, with at most 0.04 stolen cores.

| | Workers' faults a second | Steps of over 8 ms | Median, ms | Worst window, ms | Three nodes, MiB |
|---|---|---|---|---|---|
| 3M in memory, given back | 4,952 | 138 | 15.5 | 38 | 3,533 |
| Kept | 10 | 74 | 14.9 | 33 | 4,039 |
| `dense`, given back | 522 | 7 | 3.7 | 13 | 1,933 |
| Kept | 6 | 13 | 3.7 | 15 | 2,187 |

Two other pairs at 3M were spoiled by the host. A longer delay would only make the purges rarer, and each would still fall into some window.

## The choice

A node keeps what it frees while it does more than a checkpoint's work in a second, and has under a quarter of the memory that it may use. `dense` is below that rate.
So, by calculation, are forty nodes at 75,000 messages a second each, where it was not tried.

**The cost** is 130 to 300 MB on the largest node at 2M, and 330 to 620 MB at 3M, until the peak is over.
