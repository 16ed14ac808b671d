# Simulating changes of members

## The problem

The simulator's audits, and its rules for which faults are fair, assumed fixed members. And a move that deletes a replica a
moment too early harms nobody unless a second fault falls into that moment, so clients' histories would hardly ever show it.

## Which seeds

| Option | Why not, or why |
|---|---|
| Members change in a share of all seeds | Every seed that has ever been named would mean something else. |
| **They change from seed 1,000,000 on** | The old seeds draw what they drew. A run needs two ranges to reach every branch. |

A changing seed costs about three times a fixed one, since a node must be away for 5 s before anything happens. So the
test suite has 200 of them beside its 2,000.

## What is asserted

We first meant to test the rule for deleting by its consequence: end a move, lose a node, and require an election. One script does.
The audit instead follows each shard's members through the entries and notes that disks sync, and fails at the deletion itself.

To learn what that catches, the broker was broken in one place at a time, and seeds 1,000,000 to 1,000,499 were run, at 0a21ff2
or, where two figures are given, again at 45b5bc1.

| The broker | Failed | Caught by |
|---|---|---|
| deletes a replica as soon as it is in `leaving` | 418 | the audit of groups |
| reports a move before every voter knows | 115 | the audit of groups |
| never deletes a replica | 390 | the cluster does not come to rest |
| removes the old voter first | 63 | a shard stops for good |
| does not begin again a move to a dead node | 41 | the cluster does not come to rest |
| is whole with a lost replica in `leaving` | 16 | a shard stops for good |
| removes a node that is a witness | 153 | the audit of descriptions |
| chooses witnesses without regard to zones | 6 | no service without a zone |
| switches witnesses in one step | 2, then 473 | the audit of witnesses |
| completes that change without waiting | 1, then 178 | the audit of witnesses |
| replaces the witnesses of a dead node that has replicas | 0, then 72 | the audit of witnesses |
| counts the answer of a witness with a newer description | 3, then 4 | a shard stops for good |
| makes a founder's replica again | 0 | a script |
| lets a removed voter go on leading | 0 | a script |
| lets a leader with an old description undo a move | 0, then 0 | a script |
| does not have the control group seek out every node | 0, then 0 | a script |
| numbers a blank disk's runs from 1 | 0, then 0 | a script |
| reads an entry back before it is durable | 0, at 45b5bc1 | nothing, in these seeds |

The audit of witnesses was written because of the first figures. The existing one waits for a node to confirm a write that its new
witnesses lack, and they catch up within a beat. The scripts were written for the zeros, and each fails with its fault.

## Wrong guesses

- **Losing packets would leave nodes with old descriptions.** Not for long enough, since any peer sends one every 300 ms. Descriptions are
  now withheld on purpose. Even so no seed has a stale leader undo a move.
- **Outages of more than 5 s would bring dead nodes back often.** Four came back in 200 seeds. With outages that last until the node is
  taken for dead, 24 do.
- **Each step of a move takes no longer than a rebuild.** Not a large shard at 140 KB/s. The throttle's time no longer counts.
- **A removed node's disk can't matter.** Seed 1009576 at 223dd5a restored one from a copy, while new machines with empty disks had been told
  by other removed nodes that they were its witnesses. It asked for votes with its old replica. That is two bad disks, and no node is left
  that could know, so the simulator counts it so and the [guarantees](../docs/guarantees.md#what-is-not-tolerated) say it.
