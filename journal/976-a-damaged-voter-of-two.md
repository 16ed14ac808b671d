# Copying a damaged only copy stopped its shard

**How it showed.** A tester of [971](971-a-damaged-only-copy-was-never-copied.md) grew a single node that had one flipped bit, and no room for a second copy of that shard. Once the second node had its copy, the shard had no leader, for good.

**Cause.** The first learner was promoted alone. The damaged voter then began its repair, during which it does not vote, and one voter of two cannot be elected. The repair needed room or a third replica, and that needed a leader.

**Fix.** A damaged only voter goes to three voters in one exchange, and its repair begins when that is complete. A move to two nodes ends once the learner keeps up, so that the next one can bring the third.
The replica notes its damage in the log meanwhile, lest a restart make it promote the one learner.

**What lost.**
- To let a replica vote during its repair. Promise 10 forbids that.
- To carry on as one of two voters. The third node would then copy from a damaged leader, and could get a tombstone for a message that the second has.

**Cost.** While only two nodes have such a shard, it has one voter, so a send is acknowledged from one disk. The other follows as a learner, and status names the damage. A replica's note has one more field.

**Tests.** `growth-stops-a-damaged-shard` passes. `a_damaged_only_copy_is_not_repaired_before_two_others_can_elect_a_leader` has the mutant `damaged-only-copy-promotes-one-learner`.
