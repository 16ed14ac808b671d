# 1021. After a restart, the rest of a gone Claude session loaded as the whole

**How it showed.** A tester of the clients let a session expire, and resumed it on a new store (`restarted-store-keeps-a-tail`). `load` gave `None`, so the SDK resumed from its own file and mirrored only the new messages.
The store took them, and every server then loaded them as the whole session, with no error.

**Cause.** A store noticed the loss only of a transcript whose life it remembered. [Entry 766](766-a-session-s-tail-passed-for-the-whole.md) named that as a cost.

**Fix.** Each record says whether its transcript has a message so far. A batch whose first message has a `parentUuid` is refused if there is none. That needs no memory, and an append reads the last record anyway.
It is not enough that the channel is absent, because the CLI follows a refused batch with one that has no message. A title from `rename_session_via_store` has a `uuid`, and no longer counts as a message.

Two kinds of rest cannot be told by that rule. A fork may begin with a compaction ([983](983-a-fork-passed-for-a-lost-session-s-rest.md)), and we could not rule out that a subagent begins with a parent in the main transcript.
So a `load` that gives `None` now marks any key as gone, and both are refused under such a key. The SDK loads a session before it resumes it. A marked key still takes a message whose parent has been stored since.

**Tests.** `test_a_store_that_never_saw_a_gone_session_refuses_its_rest`, `test_a_session_that_was_resumed_although_it_had_gone_leaves_no_part` and `test_a_store_that_has_loaded_nothing_continues_what_has_begun_since`.
The case now passes. Version 0.2.205 of the SDK, against a stand-in for the model, reports a `mirror_error`, and its `import_session_to_store` then stores the whole session.

**Cost.** Records have one more field, and an earlier release's count as having a message. A session whose start never reached the store is refused until it is imported: one that began without the store,
or whose first batch the SDK gave up. A file that begins with a compaction must be imported by a store whose `load` has not given `None` for it. Such loads count among a store's 50,000 transcripts.
