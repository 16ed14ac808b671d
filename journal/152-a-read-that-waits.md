# A read that waits

**The problem.** A long poll or an event stream must learn of a message without polling. Holds push, but a channel has one for each group,
and a stream has no groups and any number of readers.

| Option | Why not, or why |
|---|---|
| The HTTP layer polls with `read` | Each poll is an entry and a disk job, and half its interval is added to every message. |
| A subscription that pushes | It needs credit, a name, an end, and a restart after each failover: all that a hold has, a second time, in the leader and the client. |
| Readers wait on their own node's replica | Most nodes have no replica of a given shard, and a follower can't say that there is nothing more. |
| **A read that waits on the leader** | It is a call. Routing, retries, deadlines and rights exist, the caller has the position, and not asking is the flow control. |

None was built to be measured against it. What it costs is a round trip for each answer, and messages that come meanwhile share the next.

**What needs the log.** A committed message at the caller's position is right from any leader, deposed or not. So a follow that goes on
parks and is answered with no entry. Refusals, closures and empty answers say what is *not* there, and wait for one. Those that fall due in one tick share it.

**Between two follows** the channel stays marked for a second or two, and its messages are copied into the kind of cache that pools have, of 1 MiB a shard.
Follows are woken after applying, so an append and its closure are one answer. The mark is a bit of the slot's count of pins: a slot has not grown, and any other channel's send pays one test of it.

**Measured** once, in the one-node rig of `crates/sim/tests/hostile` (test profile, counting allocator, a busy shared machine), with 15,000 held channels and one follow on each, on one connection:

| | |
|---|---|
| Memory | 631 bytes for each parked follow |
| To park one | 2.2 µs |
| A send of 100 bytes, with and without a follow to answer | 7.2 and 2.8 µs |
| Ten quiet seconds, with and without them | 18.8 and 17.4 ms |
| Entries for all 15,000 to time out | 35 |

A test has a reader take 197 messages, each of which comes before its follow, with no entry but the appends' and no read from disk.

**A wrong guess.** At first any change of a channel woke all of its follows. One `resume` after another would then have had a crowd looked at again and again,
for a few bytes each time. Now readers are woken only by what ends their follows, and a channel's leases can have 256.

**What it leaves out.** A follow can't be cancelled, so one that is abandoned costs its memory for up to 30 s. An expiry wakes nobody. A crowd on one channel is answered in one turn, as far as its connections have room.
