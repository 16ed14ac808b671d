# Lending without scanning

**The problem.** A pool must find the channels that have unread messages and no holder. The ready sets that existed knew
only held channels. There may be a handful of such channels among 50 million, or 50 million of them, and a new leader has
no channel in memory.

## Finding them

| Option | Why not, or why |
|---|---|
| Scan the records when a pool is made or a leader changes | The failure of scale that this project is about: 50 million records to find five. |
| A set in memory on every replica, stored with the summary | Memory and checkpoints would grow with the unread channels, and `dormant` has 50 million. |
| Index keys ordered by the time a channel became lendable | Fairest. But removing a key needs its old time, which is 8 more bytes in each slot, and a prefix can't be sought. |
| **Index keys by group and name, and a bounded queue in memory** | One spare bit in each slot. A channel that is read before the next checkpoint, as nearly all are, writes nothing. |

The leader queues channels as their sends are applied. What does not fit, and whatever there was before the pool or the
leader, is found by a *sweep* of that group's keys. A sweep may fill the queue further than new sends may. Without that, busy
channels would keep the queue full for good, and the sweep would never get round. So it is first come, first served up to
2,048 waiting channels a shard, and round robin by name beyond.

**A group that is added later** makes channels unread without writing them. I first meant to sweep all records for such a
group, but every new leader would have had to do so again. Now the leader goes through the topic once, has those records
written again, and says in the log when it is done.

## Who has room

A member with room for one borrows from 120 shards on 40 nodes.

| Option | Why not, or why |
|---|---|
| Each shard may lend up to the member's room | Up to 120 loans wait in a busy member while others are idle, and giving one back is two writes. |
| Share the room among the nodes | A room of 1 can't be shared among 40. |
| **Offer first; the member takes it or passes** | The count is exact and in one place. It costs a round trip, with no sync, before the attach. |

An offer binds nobody, so none of the pool's state needs to be replicated or even right. The loan is an attach that succeeds
only if the token is still the offered one, and gets sessions, retries and fencing from the code that was there.

## Ending a loan

The state machine ends it in the commit that catches up, so there is no third write. That made "commit, then suspend" lose a
race that it must not, which is the very thing a rate limit does; so a suspension can carry a commit. A channel that never
catches up would keep its member for ever, so a loan is for 64 messages at most. The bound is in the record, and nothing
beyond it is delivered, so no message is in two members' hands when it is reached.
