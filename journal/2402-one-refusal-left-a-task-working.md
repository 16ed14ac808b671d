# One refusal left a task working

**How it showed.** An independent test of turns and adapters found it. An A2A task stayed `WORKING` with 18 of 60 artifacts (`a-rate-quota-leaves-a-task-working`).

**Cause.** The store's own list lacked `QUOTA_EXCEEDED`. The SDK stopped the agent, and its one save of `FAILED` was refused too. `TOPIC_FULL` did the same.

**Fix.** Each part of a record waits out the refusals of [2400](2400-one-refusal-restarted-a-turn.md), in the Claude store too. `TOPIC_FULL` fails the task as `LIMIT_REACHED` does.

**Test.** `test_a_save_waits_out_a_quota_and_a_full_topic_fails_the_task` and `test_each_part_of_a_batch_waits_out_a_quota`.
