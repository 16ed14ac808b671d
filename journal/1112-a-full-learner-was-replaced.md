# A learner without room was replaced, although it had the last intact copy of a message

**How it showed.** A tester of [journal 1061](1061-tombstones-for-what-a-learner-had.md) let a damaged only voter's learner fall behind on a disk with no room for a second copy.
Status advised adding a node. Three seconds after one had joined, the learner was removed, and a message that it had intact became a tombstone everywhere.

**Cause.** Placement replaces a replica that has no room to catch up, and the leader removed an unwanted learner at once. The other learners then had nobody to wait for.

**Fix.** A damaged only voter keeps an unwanted learner that may have a copy, until another living learner has one that the log continues. The kept one gets no vote.
Its node's status says to grow the disk and keep its data.

**What lost.** To keep such a learner beside every only voter, damaged or not. That would change how every small cluster grows, for damage that nobody has seen.
So a learner can still be replaced, or discard its copy, before the damage is found, or found again after a restart. The README lists that with the other open causes of journal 1061.

**Cost.** No format has changed. A move or a drain of that node lasts until another learner has caught up.

**Tests.** `added-node-drops-a-learner-s-intact-message` passes, also with `NEW_MIB=900`, where nobody can [stand in](1113-a-full-learner-held-up-an-empty-one.md).
So does `a_learner_is_not_removed_while_it_may_have_the_last_intact_copy_of_a_message`, with the mutant `last-intact-learner-is-removed`.
