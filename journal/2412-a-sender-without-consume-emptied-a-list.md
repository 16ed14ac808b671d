# A sender without consume emptied a list

**How it showed.** An independent test of turns and adapters found it. An active user's list expired (`a-sender-without-consume-empties-a-list`).

**Cause.** The worker took `checked`, which says that the sender could read, for proof that it had listed the message.

**Fix.** The worker lists every unread message and title, as in [2411](2411-an-outage-hid-conversations-from-a-list.md). `rename` leaves a forbidden entry to it.

**Test.** `test_a_sender_without_consume_is_listed_and_can_rename`.
