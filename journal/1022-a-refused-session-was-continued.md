# 1022. What a refused Claude session left was taken for the latest session

**How it showed.** A tester of the clients suspected it, and version 0.2.205 of the SDK confirmed it against a stand-in for the model. After a store had refused the rest of a deleted session,
`continue_conversation` failed with "No conversation found", although an older session was whole. A listing showed the deleted session too.

**Cause.** The CLI ends each run with a batch that has no message, and a store takes such a batch under a gone key. That made the newest transcript, and the SDK continues the newest that loads anything.

**Fix.** A transcript that notes a last prompt but has no message loads as `None`, and has no summary. The SDK then leaves it out of both.

To refuse such batches would also refuse the notes with which a new session begins. To hide every transcript without a message would break the SDK's conformance suite, whose entries are arbitrary.

**Test.** `test_what_a_refused_session_leaves_does_not_pass_for_a_session`.

**Cost.** The notes stay until they expire or are deleted, and the store's own `list_sessions` still names them, since it reads no transcript. A run that is killed before it notes its last prompt can leave other notes, which still load.
