# Excusing absent disk witnesses

## The problem

Any half of a node's disk witnesses can record its writes, so a starting node had to hear from more than half. With exactly half
down, a node could run but could not restart. With one of three nodes dead, restarting another stopped all 60 shards until an operator
ran `vouch`. With one of three zones down, one restart stopped 21 of 63 shards on nine nodes.

Every fix has the same price. A node that may start without asking a witness must not rely on that witness's record, or an old
disk would pass. The options differ in who decides this, and where it is written down.

## The options

Only the last was built. The others were rejected by reasoning, and have no figures.

| Option | What speaks against it |
|---|---|
| The shard's other replicas are its witnesses | A node must then hear from all of them, so five nodes no longer come back from a power cut with one missing. |
| The control group drops or replaces absent witnesses, by [the existing two steps](084-witnesses-that-change.md) | Its leader judges absence by its own links. If only the link between the leader A and C is cut, it leaves B with A alone, and A's death then stops B and C, which serve today. So each node would have to report whom it hears. Every outage would also change the description four times, a return would need the control group within 1 s, and a node whose one witness is destroyed could never commit the change that frees it. |
| **The node excuses the absent half by itself, on its own disk** | It adds a small state machine. It cannot help a node that loses more than half of its witnesses one after another, as replacing them would. |

I expected to choose the second, because it seemed to need no new mechanism. It turned out to need more than the third, which adds no
message, no field of a beat and nothing to the description, and works without the control group. It costs four notes for each outage, and nothing for each write.

## How it works

The [excuse](../crates/cluster/src/excuse.rs) changes one rule: the excused half alone no longer counts as a record. It follows that the
other half alone meets every record, and is enough to start. Of four witnesses, any other pair still counts, so the node stops only if both of
the remaining two fail. An odd number of witnesses needs no excuse, because the majority that can record is also enough to start.

A copy of the disk keeps its excuse, so the difficulty is in the copies. Each rule below closes one way for a copy to pass. I found them by
reasoning, and then took each out of the [model](135-a-model-of-the-witnesses.md) to see that it notices.

| Rule | Without it | The model fails in history |
|---|---|---|
| The pledge is recorded before the excuse is granted | A copy from before the pledge writes with the absent half, and the copy with the excuse then starts. | 9 |
| The recall is recorded before the excused half counts again | The copy with the excuse starts without those writes. | 4 |
| A disk that is found between two stages must recall | A later copy of it may have been granted the excuse. | 179 |
| An emptied disk's first run is recorded by more than half | It cannot know whom its predecessor had excused. | 9 |
| An emptied disk skips one run's number | A copy may have begun that run unrecorded, and would look current. | 16 |
| A disk with an excuse does not count as blank, even without replicas | It could start on a stale excuse and then be given replicas. | Not reached in 2,000 |

With all rules in place, 20,000 histories passed, with 20,331 starts that skipped the excused half and 187,783 old disks found out.

A node also ignores Raft's messages from an excused witness until the recall is recorded. Otherwise a returning leader could count
writes of which no other witness has heard, and with three nodes the [window](../docs/guarantees.md#old-disks) would be wider than before.

## What I got wrong

My first design wrote the excuse in one step, and had every start without one recorded by more than half. That is safe, but a restart
would then wait for a witness whose disk is slow, which it does not today. Now only an emptied disk does, and no shard depends on that.

A pledge to a witness that had just died would have bound the node for good, although no disk could use it. So a pledge that has not
been granted is withdrawn as soon as an absent witness returns.

The simulator's first failures were the price itself: it killed the remaining witness 20 ms after the excused one had returned. An operator's
rolling restart could do the same, so `runnel cluster wait` now waits until no witness is excused.

## Why 7 s

Restarts must work 10 s into an outage, on a clock that runs a tenth slow and after two syncs on each side. A shorter time would
let more brief outages expose the node to the price.
