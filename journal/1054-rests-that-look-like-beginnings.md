# 1054. Two rests of a Claude session passed for beginnings

**How it showed.** [Entry 1021](1021-a-new-store-kept-a-tail.md) left it, with no test. A store that did not know that a session had gone took a subagent's rest, or a rest that began with a compaction. That then loaded as the whole.
The SDK loads a session before it resumes it, so this needed another store than the one that loaded, one that had forgotten the session, or a subagent's transcript that had expired alone.

**Cause.** A store that remembers nothing has only the batch to go by. We had assumed that a subagent may begin with a parent in the main transcript, and that a fork's first batch can be the same as a rest's.
Both were guesses. We then recorded what version 0.2.205 of the SDK mirrors, against a stand-in for the model, in both flush modes:

| What was mirrored | What it showed |
|---|---|
| 10 new subagents, forked ones among them | None had a parent. A forked one names its context in an entry that is no message. |
| 32 forks that a run began with a compaction | In each, the compaction came after a `dequeue` with a later timestamp, since a copy keeps its own. The fork's file has the same order. |
| 12 such forks by `fork_session_via_store` | Each compaction had `forkedFrom`. |
| 46 new compactions, manual and automatic, some with slow hooks and a stream of prompts | None had either sign. Some came after a later `enqueue`, so that is no sign. |

**Fix.** Every store refuses a transcript's first message if it has a parent or a logical parent, unless the batch shows a fork, by those two signs or by those of [entry 1053](1053-a-fork-s-import-was-refused.md).
The SDK does not promise that a subagent has no parent, so one that is stored in the main transcript is accepted too.

A deletion could have left a mark instead. But an expiry leaves none, and marks would have to be kept for ever.

**Tests.** `test_a_store_that_has_not_loaded_a_gone_session_refuses_every_rest`, `test_a_subagent_that_has_gone_alone_can_be_begun_but_not_continued` and `test_a_compaction_begins_a_fork_if_it_is_older_than_its_run`.
With the SDK itself, a deleted session that is resumed with `/compact` on a store that has not loaded it now loads as `None`, and its import succeeds.

**Cost.** A fork that shows no sign is now refused by a new store too. A subagent whose first batch the SDK has given up is refused until it is imported, as a main transcript is, and each such refusal reads the main transcript.
The timestamps are the application's own. If its clock steps back between a prompt and its compaction, and a gone session's rest begins just there, that rest passes for a fork.
