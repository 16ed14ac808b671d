# An expired session's rest joins a new session under its key

**How it showed.** A running Claude session expired, and its store's `load` gave `None`. The same store began a new session under that key.
The old session's next message was then accepted, and loaded as part of the new one, although its parent was gone. Without the new session it is refused.

**Cause.** This is the remainder of [entry 844](844-a-note-lets-a-tail-pass.md). A store remembers one life for each key, and checks a message's parent only until a new session has begun.
An append does not say which of the two sessions it is from.

**Fix.** None yet. A store could refuse a message whose parent the transcript lacks, but it would have to know every `uuid` there.

**Test.** `two-sessions-under-one-key`, which is expected to fail.
