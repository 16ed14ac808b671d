# A reply waited behind another turn's stop

**How it showed.** An independent test of these fixes found it. An approval timed out behind the stop of a rate-limited message.

**Cause.** [2441](2441-a-reply-waited-behind-a-rate-limited-message.md) had a reply wait for the page's latest stop, of whichever turn.

**Fix.** It waits only for a stop of its own turn.

**Test.** "a reply does not wait for a message that is held up", which now also stops that message.
