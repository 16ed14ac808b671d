# A node hands over when its packets wait

**Problem.** On [forty machines](4020-where-the-time-goes-on-forty-machines.md), one or two at a time lose half of their cores to their host, and they own the slowest 1%. Their queue lies in the tunnel,
so their input waits for only 6 to 35 ms while their commits take over a second.

## The question for many machines

A simulated delay shows that a rule works, but not whether real episodes of steal can be told from this network's noise, nor whether a handover costs less than it saves. So the forty are borrowed again, to run
each trial by itself and in turns with the old behaviour:

1. A node hands over when TCP's round trips to its peers show a queue.
2. Clients are served less often while packets queue.
3. A node keeps its second worker while cores are idle.
4. A returning node gets a shard back before it has caught up with all others, if that relieves a strained leader.

The first series showed that TCP's round trips stay short on such a machine, and that each node sends nearly all of its entries over two connections, with BBR.
So a second series asks whether the queue is in the sockets, whether Reno empties it, and whether heartbeats show it.
A third asks what both changes give through a zone's loss and return, beside `388f9cfb` on the same machines.
