# 1179. An outage at the start of a round fails an A2A task (open)

**How it showed.** In a fault run of 345 tasks with outages of up to 23 s, one task ended `FAILED`. Its follow-up had got an error, and all its earlier rounds were kept. The test below gives the same outcome, also before entries 1174 to 1177.

**Cause.** Having accepted a message, the SDK loads the task once more before it runs the agent. If that load raises, the SDK treats it as the agent's failure, and saves `FAILED` if the cluster is back by then.

**Why it is open.** No fix was built. A load that waits, as a save does ([entry 1173](1173-an-outage-left-a-task-working.md)), would make `GetTask` and `CancelTask` hang through an outage, since the SDK calls the same `get` for them.
Only the name of the SDK's asyncio task tells the two apart, and that is no part of its interface.

**Test.** `test_an_outage_at_the_start_of_a_round_does_not_fail_the_task`, which is expected to fail.
