# 1140. Untaken loans were recalled, and their channels starved

**How it showed.** [Entry 967](967-untaken-loans-lost-their-turn.md) left it, with no test. In `untaken-loans-overrun`, a worker with room for two takes one loan at a time, and extends it beyond the deadline of the one that waits.
One of three channels had none of 12 loans, with no fault. With four channels none starved, since it depends on how their number divides by the room.

**Cause.** The waiting loan was recalled. A shard cannot know that no application had it, so its channel went to the back, and was the waiting one again in the next round.

**A fix that was undone.** In 99f5cc9d, all three libraries gave back a loan that had waited for half of its deadline. A tester then found that a lasting worker starved a whole shard, with no fault:
the shard lost its turn in the member, and a nearer one's loan was always taken first (`untaken-loans-starve-a-far-shard`). That is worse, and it began at half of the deadline.

| Option | Why not |
|---|---|
| Give the loan back, and owe its shard the next turn | It was fair in nine settings, in Python. But the member idles for 500 ms if that shard has no work left, two simpler forms starved shards, and it has had no test under faults. **It is left to try.** |
| Free its room at once | A member whose application is stuck would borrow the first channel again and again, and keep it from busy workers. |
| Extend untaken loans | Such a member would keep them for ever. |
| A recalled loan keeps its place | A message that hangs its handlers would always come first, and occupy one worker after another. |

A worker that dies, or whose library cannot run, says nothing, so its untaken loans go to the back too. To tell the shard of each loan that is taken would cost every loan one more call, and a worker could still die between the two.

**Tests.** `untaken-loans-overrun` and `a_loan_that_a_dead_worker_never_took_keeps_its_place` are expected to fail.
