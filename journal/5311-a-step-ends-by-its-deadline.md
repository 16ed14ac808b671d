# 5311. A step outlasted its deadline

**This fix has been undone, with its tests,** and the bug is open. After two mends, a third independent test showed that it still cancelled a running LangGraph node, which then booked twice: adapters run nodes and remote agents outside of steps, so the engine can't know what is running.
A repeated effect is worse than a wait that loses nothing. The attempt is in `38b84db4` and `48faa809`, and the rest of this entry describes it.

**Found by** a review. While a quota or a full disk refused a step's record, `turn.step` waited without a limit.

**Cause.** [4701](4701-a-reader-waited-two-timeouts.md) knew no ending that was better than the wait.

| Option | Verdict |
|---|---|
| Raise an error in the handler | A framework takes it for the tool's own, and tells the model that a tool has failed which has run. |
| Return the result, and store it later | That calls something stored which is not, and the next step's `begin` must wait anyway. |
| End the attempt, and drop the record | The tool runs again. |
| **End the attempt, and keep storing the record** | Chosen. The handler is cancelled, as in an outage. Once there is room, the turn is postponed for no time, and the next attempt finds the result. |

4701 feared that a turn whose text overdraws a rate before a step would never get past it. Now each attempt stores at least the record that ended it. A `begin` that an earlier attempt has stored is not waited for again: if it is refused, the worker only makes the checks that storing it would have made.

**What failed.** The deadline first counted from each step's call. An independent test found that a mere queue of 300 steps then cancelled its tools in every attempt, for ever (`many-steps-never-end`).
On a server at a quota of 20 messages a second, 11 to 16% of the tools ran again, since they were cancelled beside a step that kept losing the race for the rate (`a-busy-server-s-quota-repeats-tools`).
So the deadline now counts from the latest step's record that the client has stored, and **no running tool is ever cancelled for it.** `test_steps_that_queue_for_longer_than_the_timeout_run_once` and `test_a_step_that_a_quota_keeps_out_ends_without_cancelling_a_tool` show that.

The deadline is slept in parts, so that a handler which blocks its event loop does not use up another step's time.

**Cost.** A stall that lasts longer than the client's `timeout` costs one more attempt.

**Still open.** A step waits on while a tool of its attempt runs, and so for good inside another step. It also does while its server stores other steps, as beside only some full disks. Ending it there is what repeated effects.

**Test.** `test_a_step_that_a_quota_keeps_out_ends_by_its_deadline`. As an expected failure it asked for `Refused`, which would say that the step has had no effect. It now requires the cancellation, one run of the tool, and the finished turn.

**A replay and a tail** were tried again, with a timeout of 2 s. Without a cluster, and with all nodes killed or frozen, a replay and a new tail fail after 2.0 s. A tail that is waiting fails after 32.0 s, which is its follow's wait and one timeout.

The undone fix also let a TypeScript tool begin after its attempt had ended, and so run twice. An independent test found that, and its case, `a-step-begins-after-its-attempt-was-put-off`, passes since the undoing.
