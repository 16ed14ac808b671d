# A list was not in the order of messages

**How it showed.** An independent test of turns and adapters found it. A repeated send or a late start moved a conversation up (`a-list-is-not-in-the-order-of-messages`).

**Cause.** Every entry had the time at which it was written.

**Fix.** Only a new message's sender writes such an entry, and only for a second. All others have the time of the latest message. Checkpoints keep that time, so `reindex` also finds a conversation whose turns are all trimmed.

**Test.** `test_only_a_new_message_moves_a_conversation_up`.
