# Neither late acknowledgments nor spaced writes are kept

## The problem

On separate machines a node's process used 180 µs for a message, and its machine 800. The rest is packets, and the tunnels that carry them.

## Options

Both are in commit `8dc4678`.

- **Late acknowledgments** (`RUNNEL_TRIAL_LATE_ACK=1`). After a lull Linux acknowledges a delivery at once, though the commit follows in 5 ms.
  The client turns that off again after each lull. With 3,000 connections a node, on one machine, that took 8.3 packets a message to 7.5.
- **Spaced writes** (`RUNNEL_TRIAL_SPACING_MS=10`). A node writes to a client at most so often.

`tidewell` without its idle channels, 30 s, at the same time on two sets of 40 machines, one run each. The packets include the tunnels' own.

| | Packets for a message | Machines' CPU for a message | p50 | Worst-window p99 |
|---|---|---|---|---|
| Neither | 31.0 | 784 µs | 11.1 ms | 21.6 ms |
| Both | 28.8 | 774 µs | 12.2 ms | 25.0 ms |

## The choice

Neither. We had expected the CPU to follow the packets. But a busy machine batches by itself: from 1,500 to 8,000 messages a second its packets for
a message fell from 33 to 13, and its CPU rose only from 1.19 cores to 1.38. What is saved is spent on more, smaller batches.

They were not tried near the highest rate, where spacing has more to gather, and might move the one target that was missed.
