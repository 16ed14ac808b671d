# 1175. A running A2A task that had expired came back in part

**How it showed.** A tester of the adapters set `expires=5`, and let an agent be silent for 12 s. The task went, came back with only its first message, and ended `COMPLETED` without its artifacts. A deletion did the same.

**Cause.** The agent's next save ended in a conflict. The SDK reloaded, found nothing, and saved an empty task with neither a version nor an event, which the store took for a new one.

**Fix.** A store remembers the latest 10,000 tasks whose save with a version has ended in a conflict, and refuses such an empty start for them with `TaskNotFoundError`.
It cannot refuse all such saves, since the SDK also begins a task that way if an agent's first event is an artifact, or if the agent fails at once.

**Tests.** `test_a_running_task_that_has_gone_does_not_come_back_in_part`, and the case `an-expired-task-comes-back-in-part`.

**Cost.** The names of those tasks stay in memory.
