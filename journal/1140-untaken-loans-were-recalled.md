# 1140. Untaken loans were recalled, and their channels starved

**How it showed.** [Entry 967](967-untaken-loans-lost-their-turn.md) left it, with no test. In `untaken-loans-overrun`, a worker with room for two takes one loan at a time, and extends it beyond the deadline of the one that waits.
One of three channels had none of 12 loans, with no fault. With four channels none starved, since it depends on how their number divides by the room.

**Cause.** The waiting loan was recalled. A shard cannot know that no application had it, so its channel went to the back, and was the waiting one again in the next round.

**Fix.** All three libraries detach a loan as `untaken` once it has waited for half of its deadline. It keeps its room until the application asks for a loan, as a recalled one did.

| Option | Why not |
|---|---|
| Free its room at once | A member whose application is stuck would borrow the first channel again and again, and keep it from busy workers. |
| Extend untaken loans | Such a member would keep them for ever. |
| A recalled loan keeps its place | A message that hangs its handlers would always come first, and occupy one worker after another. |

**Cost.** A loan that waits for over half of its deadline is borrowed again, although the application might still have come in time. A Python or TypeScript member has one more timer.

**Tests.** The case now passes. Each library tests that an untaken loan is given back early and keeps its room, and Rust's has the mutant `pool-untaken-loan-waits-for-its-recall`.

**Still open.** A worker that dies, or whose library cannot run, says nothing, so its untaken loans go to the back. The Rust library looks only every 250 ms, which can be too late for a deadline under a second.
To tell the shard of each loan that is taken would cost every loan one more call, and a worker could still die between the two. `a_loan_that_a_dead_worker_never_took_keeps_its_place` is expected to fail.
