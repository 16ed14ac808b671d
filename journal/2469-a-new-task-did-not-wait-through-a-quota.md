# A new task did not wait through a quota

**How it showed.** An independent test of turns and adapters found it. The caller got an error after 5 s, and the agent's work was dropped (`a-new-task-does-not-wait-through-a-quota`).

**Cause.** A refused first save was given up, since no task could be left working. But the agent runs by then.

**Fix.** A round's first save waits like its others.

**Test.** `test_a_new_task_waits_for_longer_than_its_client_would`.
