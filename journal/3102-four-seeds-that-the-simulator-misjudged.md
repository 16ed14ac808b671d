# Four seeds that the simulator misjudged

They are from [2510](2510-fresh-seeds.md). The last three take another course now, so they were traced at `eba81fa4`, and pass there with these changes alone.

**22540045, and with splits and a bucket: status hides a shard.** The client reached node 1, which reached only node 3, which shares no shard with the leader. A second relay is always one that does, so no client could ask that leader. The judge did, and it said that it served.
The judge now takes the ways that a relay takes. Promise 11 is judged as before. To let any node be a second relay was not tried: a client of a large cluster would find the useful ones later.

**6000013540075: a message is not repaired.** A bad sector took two messages of one channel. The other running replica had last heard the thrifty leader at 50.956 s, the second message was sent at 51.006 s, and the leader was cut off at 51.061 s.
So only the absent node had it, and the first was repaired. The simulator allowed for that only if it had itself isolated the replica. It now also looks whether that one's log is shorter in each shard that lacks messages. At first any shard would do, which a second reader found too wide. The narrower rule was not rerun at `eba81fa4`. The marked message must still be repaired.

**23540117: a suspension is 402 ms late.** A lone node was paused for 3.25 s, and its clock leapt by 1 s meanwhile. Only its monotonic clock was left, which may be slow, so it must count from an eighth later, or might end the suspension early.
The guarantees allow the clock's whole error. The judge now allows that eighth, only on a lone node, and only until the clock is right.

**4000031540030: a needed extent is missing.** The excuse of 2510 said that a deposed leader answers no read. That is wrong: this one had been cut off for 0.7 s, still led, and would have answered `DAMAGED`.
The real prune would not have happened, since it waits until every replica has applied what it has seen. The simulator's did not wait. It now leaves the bucket alone while a shard has two leaders, which is still less than the real one waits for.
The assertion holds again for every node that leads. One that has stepped down has dropped its reads.

**A fifth, 6000015600043: a pool does not get what a lease has left.** The channel had had two deaths, so its next loan was a last attempt, which [runs alone](../docs/build/pools.md#when-a-worker-dies). It was offered every 0.2 s, but the script's only worker never finished its other loans.
If only such channels are left when the leases have lapsed, that worker now lets go of its loans. The time limit is the same.
