# A model of the witnesses

**The problem.** The hole of [134](134-witnesses-must-know-of-their-relief.md) had passed every seed. The simulator keeps one copy of a disk, and
lets nothing else go wrong with it until it is mended. So the argument for witnesses had been tested only on disks with one past.

**The choice.** Real brokers and the real review, without Raft, clients or a store: `crates/core/src/broker/witness_model`. Driving `Witnessing`
alone would have been faster, but half of the rules are in what the broker does around it. Every state that the node's disks have had is kept,
and any can come back.

**What failed.** Phrases of steps drawn at random did not find the known bug in 6,000 histories. A rollback was nearly
always shown to a witness who knew better. The model now plays against the node: it writes with the fewest witnesses, restores the copy with the
highest mark that lacks a write, and asks only those who know least. That finds it in the tenth history.

## What else there was

Marks are compared as numbers, which is sound only if a copy can't get ahead of a disk that is used later. There were four ways. Each needs
two restores. We saw them by reasoning about the marks, and the model fails on each if its fix is taken out.

| A copy got ahead because | Fix | Found by |
|---|---|---|
| It started twice, and no witness recorded either run | A disk with replicas begins a run only when its last one is recorded | History 73 |
| A change of witnesses raised its mark in a run that nobody had recorded, and that another copy began too | The mark stands still until the run is recorded | History 35 |
| It had been empty, and leapt past a former disk's mark along with the replicas that it had made | It deletes them, and waits as after a start | A fixed story |
| The node was dead, and came back with an earlier copy to new witnesses, who knew of neither | A dead node without replicas counts as empty, and numbers its run from the description | A fixed story |

For the first, a disk could have used a run's number again while it had no writes in it. But peers tell a process from its predecessor by that number.

## What it leaves out

- The witnesses only restart. None is wiped, rolled back or removed.
- A copy from before the node was taken for dead may begin a run among former witnesses who have not heard of that. It lacks only
  writes of later replicas, and its own are no members of any shard, so the model allows it.
- Writes that no half of the witnesses had recorded, which is the [window](../docs/guarantees.md#old-disks).
