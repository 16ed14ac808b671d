# 4616. A wait dropped the step beside it

**Found by** a review, and an independent test. In `Promise.all([wait, step])` the step ran only after the reply. Python lost a step that was a task further away.

**Cause.** The wait looked for running steps before its neighbours could begin theirs.

**Fix.** It waits for a turn of the event loop without a step, and in Python for 32 rounds. A step that follows a timer or I/O outside any step is still not waited for.

**Test.** "a wait lets the steps beside it run first", and `test_a_wait_lets_the_steps_begin_that_are_some_tasks_away`.
