# A learner without room kept an empty one from getting a copy

**How it showed.** A tester of [journal 1061](1061-tombstones-for-what-a-learner-had.md) added a third node beside a damaged only voter and a learner that had an old copy and no room.
The third node got nothing in 60 s, while status said that it was being rebuilt. All new messages stayed on the damaged disk.

**Cause.** That fix lets only the learner that has the most copy from the damaged voter, and this one never could.

**Fix.** An empty learner copies the full one's old checkpoint. It then has as much as that one, so it may copy the voter, and it keeps the messages that are intact.
It is sent that way only if it has room for two copies, since it would otherwise be stuck in the same way. A learner that waits says so in status.

**What lost.** To let any learner with a copy pass one that has no room. The full one may have later messages, which would be given up.

**Cost.** No format has changed. The empty learner receives the shard twice.

**Still open.** The empty learner waits if it has room for only one copy. It also waits, with the old copy, if the full one has entries beyond its checkpoint.
Growing the full disk ends both. `a_full_learner_holds_up_no_other_that_has_room_for_one_copy` is expected to fail. A fix needs a way to fetch single messages from a third node.

**Tests.** `learner-without-room-keeps-a-shard-on-one-disk` passes. So does `an_empty_learner_takes_the_old_copy_of_a_full_one_and_then_copies_the_voter`, with the mutant `empty-learner-waits-for-a-full-one`.
