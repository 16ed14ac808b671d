# One refusal cut a resumable stream off

**How it showed.** An independent test of turns and adapters found it. A refusal with a delay of 13 ms aborted the model at 32 of 200 words (`a-rate-quota-cuts-a-resumable-stream`).

**Cause.** The adapter's own list lacked `QUOTA_EXCEEDED`, `DISK_FULL` and `TOKEN_EXPIRED`.

**Fix.** It uses the list of [2400](2400-one-refusal-restarted-a-turn.md), also to start and stop a stream. It tries again after 100 ms at most, even if the refusal names 5 s, since readers would otherwise get in first and abandon the stream. The writer's own reader never abandons a writer that is still trying.
A reader on another server whose token has room still cannot tell a writer that is refused for all of `abandonAfter` from a dead one.

**Test.** "a transient refusal delays a writer" in `resumable-stream.test.ts`.

**Left open,** until [2448](2448-a-reader-abandoned-a-refused-writer.md), was `a-reader-abandons-a-refused-writer`. Smaller pieces would avoid a long debt under a quota of bytes, but do nothing at one of stored bytes. A fix needs a sign of life that no quota refuses, and the topic has no group in which the writer could hold its channel.
