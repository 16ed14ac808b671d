# What a reader costs

All figures are from `runnel bench readers` with 15,000 readers, on a shared 32-core machine at a load of 30 to 110.
Memory and counts repeat there. Waits do not, and are compared only between alternating runs.

**Memory.** The first version took 25.8 KiB for an idle reader. A task, a feed and a parked follow explain little of that. hyper keeps a buffer of
8 KiB for each direction as long as the connection lasts, and has no setting below that.

| For each reader, on a channel of its own | KiB |
|---|---|
| HTTP/1.1, by hyper throughout (7f08802) | 25.8 |
| HTTP/1.1, the socket [taken over](../crates/http/src/listener/takeover.rs) after the first event (7f802c6) | 5.5 |
| The same, all on one channel | 3.6 |
| The same with TLS | 12.6 |
| HTTP/2, a connection each | 51.4 |

The takeover is 45 lines, and its price is that the connection closes with the stream. HTTP/2's framing is not ours to write, so that figure stays;
a proxy that ends TLS and speaks HTTP/1.1 to the node avoids it.

**Memory that the process does not show.** With 50 readers that had stopped, `ss` gave 3,907,584 unsent bytes in each socket: 500 would be 1.8 GiB.
With `TCP_NOTSENT_LOWAT` at 16 KiB it gave 43,008. In the process, 500 such readers held 0.3 MiB together, since those of a channel stop within the same
event and share its bytes.

**Time.** With a channel each and 17,000 messages a second, no function of ours has more than 1.2% of the samples (the allocator has 8%), and the readers' node takes
less CPU than either node that takes the POSTs. There was nothing to follow.

With all on one channel, 68% of the node's samples are in the kernel, and in two seconds there were 144,091 writes, 2,822 futex calls and 169 reads.
The cost is a packet for each reader, and the last reader waits for all the others' packets. Two things can help:

- **Fewer packets.** A reader that is behind gets all the steps at hand in one write, so the packets for each message fall as the load rises.
  To wait for more on purpose would add to every token's delay, and was not tried.
- **More threads.** Eight were better than four in each of three pairs, for a fifth to a third more CPU. A node takes half of its cores, and now up to eight.

| Threads | p50, ms | p99, ms | Cores |
|---|---|---|---|
| 4 | 42, 57, 41 | 81, 133, 81 | 2.0, 2.0, 2.1 |
| 8 | 27, 42, 32 | 63, 90, 67 | 2.4, 2.6, 2.7 |

A probe waits its turn among those writes: at most 224 ms in 40 s, with four threads. Threads of its own would not help, since only its request tells a probe from a reader.
