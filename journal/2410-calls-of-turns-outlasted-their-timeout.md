# Calls of turns outlasted their timeout

**How it showed.** An independent test of turns and adapters found it. Eight calls with a timeout of 3 s ended after up to 24 s (`calls-of-turns-outlast-their-timeout`).

**Cause.** One client's writes to a conversation wait for each other, and each one's timeout began after that wait.

**Fix.** All steps of a write share one deadline, which counts from when it was made. Reads, trims and deletions wait for no other call and end at their first failed step. They keep a timeout for each step, since one deadline would make a large conversation unreadable over a slow link.
The cost is that writes which queue for longer than the timeout are refused.

**Test.** `test_writes_that_wait_for_each_other_keep_their_own_deadlines`.
