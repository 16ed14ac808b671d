# 5318. A stream is not always one task

**Found by** an independent test. One sender's look at its refusal still left a hole in another's pipelined sends, wherever the library's idea of a task ([4691](4691-one-task-s-look-freed-another-s-sends.md)) was not the program's.

| Language | Cause | Fix |
|---|---|---|
| Python | Each token came from a new task, which had no refusal of its own, and so passed. | The unseen refusals of a task that has ended block everybody. A look at one of them stands for all, since its looker has collected them. |
| TypeScript | Two tasks that one event woke sent in one stretch, and so were one sender. | A sender is now a run of sends that follow each other in their async context. A third task's look still covers the whole stretch, as in [5313](5313-a-helper-s-sends-blocked-its-caller.md). |
| Rust | Futures under one `join!` are one task. | None. |

Blocking every task until all have looked was weighed again. It needs no word of a task's end, but refuses a task that has looked for as long as any other keeps a future.

**Still open.** Two joined futures make the same calls, from the same task and with the same waker, as one loop that sends, looks at its first refusal and sends again while it keeps the rest. The manual lets that loop go on, so one of them must be answered wrongly.
Tokio also tells no library that a task has ended, and nor does a pool of threads, so a stream that moves between those is unprotected. A writer is a sender of its own in every language, and has no such gap.

**Cost.** In Python, a task that ends and leaves refused futures to somebody who keeps them unseen blocks their channel, whoever else has looked. That is logged.

**Tests.** `test_a_stream_whose_sends_come_from_short_tasks_has_no_hole`, "two tasks that wake together are two senders…", the cases `a-stream-from-short-tasks-has-a-hole` and `two-tasks-that-wake-together-leave-a-hole`, and the expected failure `one_joined_future_s_look_leaves_no_hole_in_another_s_sends`.
