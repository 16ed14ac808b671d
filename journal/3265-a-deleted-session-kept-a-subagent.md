# A deleted Claude session kept a subagent

**Found by** an independent test of the libraries and adapters.

**How it showed.** A session was deleted while its model was thinking. The subagent that it then started was stored for good, with the user's words, and no listing showed it.

**Cause.** A subagent's first message has no parent, so nothing was checked.

**Fix.** A store that has known the main transcript refuses to begin a subagent once that has gone. One that has not known it cannot tell, since a subagent may be stored first. A deletion by another store between that check and the append is not noticed.

**Cost.** One more read for a subagent's first batches.

**Test.** `test_a_deleted_session_begins_no_subagent`.
