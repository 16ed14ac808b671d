# An unlisted answer outlasted its trim

**How it showed.** An independent test of these fixes found it. After an outage and a server's shutdown, trimmed answers stayed readable in their outputs (`an-unlisted-answer-outlasts-its-trim`).

**Cause.** [2411](2411-an-outage-hid-conversations-from-a-list.md) kept the answer's own output unread, to remind sweeps to list its conversation.

**Fix.** A worker that has not listed within a second makes an empty output for that, and commits the real one. Doing so in the background failed the case, since a drain does not wait for that.

**Test.** The case.
