# A session's tail passed for the whole

**How it showed.** A tester of the clients resumed a Claude session just before its `expires`, and appended just after. The next load gave only the new entries, with no error (`resumed-session-expires`).
The tester also saw A2A's `get` answer "no such task" for one whose records had all been lost to a shorter `history`.

**Cause.** An append to an absent channel began a new transcript, whatever the store had seen there before. A2A checked a task's start only if some record was left.

**Fix.** A store remembers the life of each channel that it has loaded or written, and refuses to append to any other until its own `delete`. That also covers a deletion by another server.
A2A checks the start of a channel that holds no record. To renew the expiry in `load` would have left the same bug for a session that is idle for too long.

**Tests.** `test_a_transcript_that_has_gone_is_not_continued_as_a_new_one` and `test_a_task_that_has_lost_all_its_records_does_not_pass_for_absent`. The case now loads no session.

**Cost.** A store keeps up to 50,000 names, and cannot notice the loss of a transcript that it has forgotten or never seen. A task without records now fails its owner's `list`, as one without its start does.
