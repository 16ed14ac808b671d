# A deleted task returned with a follow-up

**How it showed.** An independent test of turns and adapters found it. It came back with only its last round (`a-deleted-task-returns-with-a-follow-up`).

**Cause.** The round found no task, and its agent made a new one under that id.

**Fix.** A message that names a task never creates it.

**Test.** `test_a_follow_up_does_not_bring_a_deleted_task_back`.
