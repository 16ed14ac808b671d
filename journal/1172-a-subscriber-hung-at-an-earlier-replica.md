# 1172. An A2A subscriber hung at a replica that had run an earlier round

**How it showed.** A tester of the clients began a task on one replica, and sent its follow-up to another. A subscriber at the first was told `INPUT_REQUIRED` while the task was working, and never saw it complete.

**Cause.** Version 1.4.1 of the SDK serves a subscriber from memory if its handler has run the task, and never asks the event stream. It keeps an interrupted task in memory for ever by default.

**Fix.** The guide's set-up now uses `RunnelRequestHandler`. It passes subscriptions to a second handler of the SDK's, which runs nothing and so always reads the event stream. That needs none of the SDK's private names, and keeps its checks and plugins.

The SDK saves a follow-up as a whole task that still waits for input, and ends a subscription at such an event. So the stream leaves that event out, as the SDK does for subscribers in memory, and a waiting subscriber sees the round.

A tiny `interrupted_task_timeout` also passed the case. But a subscriber that is already waiting keeps the task in memory, and would still hang.

**Tests.** `test_subscribers_at_a_replica_that_ran_an_earlier_round_see_the_next`, and the case `a-subscriber-hangs-at-an-earlier-replica`.

**Cost.** Applications must change their handler's class, since a store cannot reach the handler. A subscriber on the replica that runs the task now reads from the cluster too.
Like any other, it ends when the task next asks for input, and gets the client's error in a long outage.
