# A silent close at SIGTERM was undone too

**The bug** is `a-rolling-restart-parks-jobs-of-a-quiet-pool`, and is still open. [2751](2751-sigterm-counted-against-jobs.md) has the cause, and a first fix that was undone because the application saw its pool end.

**The second fix** (c2bb2acf) was the first with one more rule: from the signal on, nothing that the core said reached the application. The case passed, and so did those of the first fix's bugs.

**Why it was undone.** An independent test found these, none of which shows without it:

| Case | What went wrong |
|---|---|
| `a-group-s-sigterm-commits-a-cut-job` | systemd signals a worker and its children together. The worker lived long enough to take its child's death for the job's result, and committed the message or stored half a step, in up to 6 of 6 tries. |
| `a-chained-handler-no-longer-ends-its-worker` | A handler that does what the earlier one would have done never ended the process. |
| `a-forked-child-survives-terminate` | Python drops a signal that comes just after a fork, once it has a handler. |
| `sigterm-s-handler-displaces-the-application-s` | Code that sets a handler only if there is none no longer did. |

It also dropped the core's revocations, so a busy worker took a revoked message and its core panicked, in up to 5 of 14 tries.

The first of the cases is a loss, and no handler can avoid it. Node.js runs a signal's listeners after other I/O and never inside synchronous code, and in any language the application goes on for a moment, with effects outside Runnel.
So a library must leave SIGTERM to end the process. What is left to try is a witness outside it, such as a parent process that reports how its child has ended.
