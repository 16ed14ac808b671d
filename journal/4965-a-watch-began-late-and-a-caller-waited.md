# 4965. A watch began late, and an A2A caller waited without a limit

**Found by** reviews ([4690](4690-a-query-saw-its-client-s-later-calls.md), [4701](4701-a-reader-waited-two-timeouts.md)).

**A watch.** A program that called `turns.watch`, sent, and then looped could find its answer in the snapshot, and get no event for it. Python and TypeScript now make the call at once, and the core keeps the client's later changes of that conversation behind the snapshot's load.
The writes' own queue would have made watchers load one at a time. A change that waits out its timeout there is refused. **Test.** `test_a_watch_begins_where_it_is_called`, and its like in TypeScript.
This fix had two faults of its own, and [was undone](5155-a-watch-must-not-hold-up-writes.md).

**An A2A caller.** The round must wait through an outage, or its task never ends. Its caller need not: if nothing is saved within the client's `timeout`, it gets an unknown outcome, and the round goes on.
**Test.** `test_a_message_that_a_quota_keeps_out_is_answered_by_the_deadline`, which now lets a short timeout pass, since a refusal that comes at once must not end the call.

## Not tried again

A `step` that a quota keeps out still waits, for the reasons of 4701: an error would report a failure for a tool that has run. Failing the turn needs a record that the same quota refuses.

The AI SDK's hooks still get an earlier instance as JSON. Another process can't look a class up by its name, nor set its private fields.
