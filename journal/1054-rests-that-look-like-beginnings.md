# 1054. Two rests of a Claude session look like beginnings

**How it showed.** [Entry 1021](1021-a-new-store-kept-a-tail.md) left it, with no test. A store that does not know that a session has gone takes a subagent's rest, or a rest that begins with a compaction. That then loads as the whole.
The SDK loads a session before it resumes it, so this needs another store than the one that loaded, one that has forgotten the session, or a subagent's transcript that has expired alone.

**Cause.** A store that remembers nothing has only the batch to go by. A fork begins with a compaction too, and a subagent's first message may have its parent in the main transcript.

**Not fixed.** These were worked out on paper. Each refuses whole sessions, which loses more than the bug does.

| Option | Why not |
|---|---|
| Every store refuses a first compaction, unless [the batch shows a fork](1053-a-fork-s-import-was-refused.md) | No store at all could then take or import a fork whose compaction has kept nothing. |
| A subagent's first parent must be stored in the main transcript | The SDK mirrors the two separately, and does not promise an order between them. It drops a batch that is refused three times. |
| A deletion leaves a mark | An expiry leaves none, and marks would have to be kept for ever. |

**Test.** `test_a_store_that_has_not_loaded_a_gone_session_refuses_every_rest` is expected to fail, for both.
