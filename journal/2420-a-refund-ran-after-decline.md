# A refund ran after Decline

**How it showed.** A test of the example chat in a real browser found it. With the servers down, Approve and then Decline were both repeated, and either won. The loser's error was wiped.

**Cause.** Replies did not keep their order, and nothing showed that one was on its way.

**Fix.** Replies to one question keep their order. `pendingReply` gives the first, and the example disables its buttons and keeps a failed reply's error beside its turn.

**Test.** "a page's first reply counts", and `test_a_reply_shows_as_pending_and_a_loser_keeps_its_error` in Chromium.
