# 4509. Four seeds failed for the judge or the simulator

An independent trace found these causes and wrote the changes. A second reader checked each against the promise that it judges.

| Seed | What was wrong | What is excused now |
|---|---|---|
| 46000022470356 | The judge took a node for a relay that had joined while the client reached only a node that was cut off. The client could not know its address. | A new node counts once the client reaches a node that hears the control group. |
| 50000022460085 | The judge called `not_delivering` false because a probe was delivered from memory. The reference defines that state as a leader whose disk reads no backlogs, which was so. | Only that state, and only while that leader's disk hangs. |
| 84000021460484 | The simulator charged an empty chunk of a transfer like a full one, and 89% were empty. The moves were slow, and did end. | Nothing. A chunk costs by its size. |
| 59000021460314 | It charged a read of one message like a long one. | Nothing. A read costs by its size. |

Cheaper simulated reads once hid that small follows waited behind replays. That has its own fix and tests now ([4504](4504-short-reads-waited-behind-replays.md)).

**Left.** Transfers that share a scan poll each other with empty chunks. What that costs on real nodes has not been measured.

## Three fresh seeds of `38686322`

All three have background work at its slowest. They take other courses now, so they were traced on that commit.

| Seed | What it showed |
|---|---|
| 18000021787532, 118000021787544 | One draining node sends seven or more transfers at once, as in the third row above. With six times the judge's patience, and nothing else changed, both come to rest unaided and pass. |
| 18000012787543 | One node is empty and waits for a leader, a second is down, and a third's disk hangs. Two more then lack witnesses, and status says so. That is promise 11's exception, but the judge counts the empty node as a witness. The judge is not mended. |
