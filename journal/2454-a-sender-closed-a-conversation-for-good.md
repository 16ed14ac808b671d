# A sender closed a conversation for good

**How it showed.** A review of the documents' caveats found it. After one closing append, no turn could be sent, stopped or ended.

**Cause.** `send` includes closing, and nothing reopens a channel.

**Fix.** The leader refuses a close, and an `abandon_after`, in a topic of conversations. It does so for every token, since nobody has a use for either. Entries in a log are applied as before.

**Test.** `effects::a_conversation_cannot_be_closed`.
