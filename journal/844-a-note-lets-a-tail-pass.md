# A batch without a message let an expired session's rest pass for the whole

**How it showed.** A tester of the fixes to the adapters found it (`a-note-lets-a-tail-pass`). A running Claude session expired, and its store's `load` gave `None`. The session then appended a batch with no `uuid`, and the store loaded it again.
The session's next message was accepted, and loaded as the whole session. Without that batch it is refused.

**Cause.** Since [entry 841](841-an-expired-session-s-id-was-refused.md) such a batch is stored, and begins a new life of the channel. The second `load` remembered that life, so the next message's parent was not checked.

**Fix.** A `load` that finds no entry with a `uuid`, in another life than the store remembers, treats the transcript as gone. That also covers such a batch from another store.

**Test.** `test_loading_a_note_does_not_let_a_gone_transcript_be_continued`. The case now passes, and so do those of entries 766 and 841.

**Cost.** None. A store still cannot tell apart two sessions that it runs at once under one key.
