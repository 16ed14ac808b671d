# An expired session's rest joined a new session under its key

**How it showed.** A tester of the fixes to the adapters found it. A running Claude session expired, and its store's `load` gave `None`. The same store began a new session under that key.
The old session's next message was then accepted, and loaded as part of the new one, although its parent was gone.

The search for siblings found two more ways. A store that loaded another store's new session accepted the old one's rest too. And after a store's own `delete`, that rest loaded as the whole session.

**Cause.** This is the remainder of [entry 844](844-a-note-lets-a-tail-pass.md). A store remembered one life for each key, and checked a message's parent only until a new session had begun. Its `delete` made it forget the key.

**Fix.** Once a store knows that a key has lost a session, it keeps the `uuid`s of the next one, and refuses a batch whose first message has a parent that is not among them. Before it refuses, it reads the transcript,
since another store may have written the parent. The messages of a batch that failed count too, because the SDK goes on without it. `delete` marks a key as gone, as a `load` that gives `None` does.

Checking every session's parents would cost that memory for all of them, and would refuse a session for good if another server had dropped one of its batches.

**Tests.** `test_a_gone_session_s_rest_does_not_join_the_next_one_under_its_key` and `test_a_batch_that_was_given_up_does_not_end_a_session_under_a_reused_key`. `two-sessions-under-one-key` now passes.

**Cost.** For a key that is used again, a store keeps each `uuid`, and reads the transcript for each refusal. A store that has deleted a transcript no longer takes a part of it back, so use a new store to rewrite one without its start.
`delete` waits for the store's earlier appends and loads of that transcript. A batch without a message, such as a title, is still stored whichever session it is from.

**A suspicion that was wrong.** A `load` that a deletion overtakes gives no part of a transcript. Its next page names the deleted life, which the broker refuses, so it gives `None`.
`test_a_load_that_a_deletion_overtakes_gives_no_part_of_a_transcript` deletes before each of several pages, and passed before this fix.
