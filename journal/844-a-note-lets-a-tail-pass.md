# A batch without a message lets an expired session's rest pass for the whole

**How it showed.** A running Claude session expired, and its store's `load` gave `None`. The session then appended a batch with no `uuid`, and the store loaded it again.
The session's next message was accepted, and loaded as the whole session. Without that batch it is refused.

**Cause.** Since [entry 841](841-an-expired-session-s-id-was-refused.md) such a batch is stored, and begins a new life of the channel. The second `load` remembers that life, so the next message's parent is not checked.

**Fix.** None yet. `load` could leave the key marked as gone while no entry has a `uuid`.

**Test.** `a-note-lets-a-tail-pass`, which is expected to fail. It passes with the client from before that entry.
