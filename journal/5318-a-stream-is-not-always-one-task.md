# 5318. A stream is not always one task

**Found by** an independent test. One sender's look at its refusal still left a hole in another's pipelined sends, wherever the library's idea of a task ([4691](4691-one-task-s-look-freed-another-s-sends.md)) was not the program's.

| Language | Cause | Fix |
|---|---|---|
| Python | Each token came from a new task, which had no refusal of its own, and so passed. | Tried, and undone. See below. |
| TypeScript | Two tasks that one event woke sent in one stretch, and so were one sender. | A sender is now a run of sends that follow each other in their async context. A third task's look still covers the whole stretch, as in [5313](5313-a-helper-s-sends-blocked-its-caller.md). |
| Rust | Futures under one `join!` are one task. | None. |

Blocking every task until all have looked was weighed again. It needs no word of a task's end, but refuses a task that has looked for as long as any other keeps a future.

**Still open.** Two joined futures make the same calls, from the same task and with the same waker, as one loop that sends, looks at its first refusal and sends again while it keeps the rest. The manual lets that loop go on, so one of them must be answered wrongly.
Tokio also tells no library that a task has ended, and nor does a pool of threads, so a stream that moves between those is unprotected. A writer is a sender of its own in every language, and has no such gap.

**What was undone.** In `6e8508cc` the unseen refusals of a Python task that had ended blocked everybody. An independent test showed that this feeds itself: in a web server that keeps its errors, each request that fails during the block leaves a new such refusal, and 1,710 of 2,000 sends were refused (`a-failed-request-blocks-every-handler`).
That is worse than the hole. What is left to try is to count only the refusals from before the first look, and only those of tasks that have ended well.

**Tests.** "Two tasks that wake together are two senders…", and the case `two-tasks-that-wake-together-leave-a-hole`. The expected failures are `test_a_stream_whose_sends_come_from_short_tasks_has_no_hole`, the case `a-stream-from-short-tasks-has-a-hole`, and `one_joined_future_s_look_leaves_no_hole_in_another_s_sends`.
