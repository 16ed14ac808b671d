# 5363. A failed node was held in the wrong place

**Found by** a review ([4382](4382-two-hangs-and-a-graph-without-signs.md)), and the last two by this fix's tests.

- A node with a `timeout` had its retry held until the nodes beside it ended, or until that timeout. One that waited for its work hung for as long.
- A node that timed out cancelled the others at once, so a finished payment was missing from the failed turn.
- A node that gathered two `@task`s, of which one got a 429, cancelled the other. The postponed turn repeated it.

**Cause.** The error was held in a callback. That hears of each try, so it read LangGraph's frames to guess whether another would follow. With a `timeout` it runs in a task that lacks those frames, and under that timeout.

**Fix.** The function that runs a task with all its tries is wrapped, so an error that leaves it is the last. The guess is gone. A failed node also waits for the step's `@task`s.
A step is known by its checkpoint. The first version went by namespaces, and an independent test showed that it then waited for another graph that the same node had begun.

**Left.** That wait still lasts up to `sibling_timeout`, and then says so in the log. Nothing tells a slow tool from one that waits for the failed node's work.

**Tests.** `test_the_retry_of_a_node_with_a_timeout_waits_for_no_other_node`, `test_a_node_that_times_out_lets_the_others_end` and `test_a_429_repeats_no_effect_that_runs_beside_its_request`.
