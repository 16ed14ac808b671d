# A2A callers listed each other's tasks

**How it showed.** A review of the documents' caveats found it. On the documented server, `ListTasks` gave any caller every task, with its messages.

**Cause.** The SDK gives all callers who are not authenticated the owner `""`.

**Fix.** With the default resolver, the handler refuses them a listing. A task's id is random, so only those who were given it can use the task. A filter by `context_id` is refused too, since callers choose those. An application's own `store.list` is unchanged.

**Test.** `test_callers_without_a_name_list_no_tasks_unless_they_are_meant_to_be_one_owner`.
