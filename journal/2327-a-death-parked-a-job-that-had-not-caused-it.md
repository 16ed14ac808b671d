# A death parked a job that had not caused it

**Found by** independent tests of pools: `one-rolling-restart-parks-harmless-jobs`, and the bystanders that [562](562-poison-parked-a-bystander.md) left.

**Cause.** A last attempt began beside earlier loans, and overdue ones joined it. Its worker's death parked it all the same. In a rolling restart it also went to a busy worker that was about to be replaced.

**Fix.** A death parks a channel only if that was its client's only loan. A last attempt begins only in an empty client, and the shards ask one client to drain for it.
Before an overdue channel joins it, the client tells the shard, and a death then counts without parking. The time alone doubles with each death, so a slow poison is still parked.

| Option | Why not |
|---|---|
| Never let anything join a last attempt | A job that waits for another job would stop a single worker for good. |
| Every client that is offered one drains | The whole pool would stand still. |
| Begin it beside others, and say so | On busy workers every poison message would kill more than its share. |
| Take a last attempt only if a client happens to be empty | A busy pool would never lend it. |

**The arguments of [754](754-what-isolation-cannot-do.md) and [751](751-a-parking-that-ended-by-itself.md), checked by someone who did not write them.** 553 and 683 say nothing of pools.

- 754 is right that no rule keeps the bound on deaths, innocence and progress together. It does not follow that innocence must go, since only its loss is a wrong answer.
  Its objection to not counting a shared death, that the poison then kills without limit, overlooks that the time alone can grow.
- Last attempts do have to wait for each other. Two that share a worker can be neither parked nor told apart, so nothing would be gained by their death.
- 751 holds. Until a slow worker is back, the leader sees what it sees of a dead one. For any wait before parking there is a slower reconnect, so only never parking avoids it.

**Tests.** In `worker_deaths`: `a_poison_message_that_no_other_worker_takes_parks_no_bystander`, `a_poison_message_that_was_there_first_and_kills_slowly_parks_no_bystander`, and three of busy pools.
Three tests required that a last attempt begins beside other loans, and now require that it does not.

**Cost.** A last attempt waits for one worker's jobs to end. In a pool with no other worker, new jobs wait for up to about twice the length of a job, and a poison that needs over 10 s kills one more worker for each doubling of that.
There are three more fields and one more command. Libraries of `a6452b6b` keep the old rule.
