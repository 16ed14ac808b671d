# The console resumed a wait behind ten messages

**How it showed.** An independent test of the console found it. Resume said "Resumed." of a turn that went on waiting for a reply.

**Cause.** The page looked for the wait only among the ten turns on show.

**Fix.** It also reads the turn of the first unread message, if that is not on show. What it says after Resume comes from a look after the action.

**Test.** `test_a_wait_behind_ten_messages_is_no_suspension`, in Chromium.
