# 1177. An A2A task at its topic's limit hung its subscribers

**How it showed.** A tester of the adapters let a task outgrow `max_unread_bytes`. It stayed `WORKING`, every subscriber hung, and a cancel was refused too.
Before [entry 1172](1172-a-subscriber-hung-at-an-earlier-replica.md), at least the subscribers at its own replica had got the error.

**Cause.** Every end of a task was a record, and the limit refused those like any other.

**Fix.** If a save of `FAILED` or `CANCELED` is refused with `LIMIT_REACHED`, the store closes the channel without a message, which no limit refuses. For `FAILED` that still requires the version.
The save raises all the same, since its status is not stored. A closed channel without a terminal record loads as `FAILED`, and its subscribers are pushed that status.
A load reads the records again once it has seen the closure, or a task that has just completed would pass for failed.

Waiting, as for a full disk, would not do: nobody commits in these topics, so a task's channel never gets room by itself.

**Tests.** `test_a_task_without_room_for_its_end_fails_and_its_subscribers_are_told`, `test_a_task_that_completes_during_a_load_does_not_pass_for_failed`, and the case `a-task-at-its-limit-hangs-subscribers`.

**Cost.** Loading a task that has not ended takes one more call. A cancel without room gives `FAILED` instead of `CANCELED`. A replica of an earlier release loads such a task in its last stored state.
The close is not repeated, so an outage at just that moment leaves the task `WORKING` until somebody cancels it.
