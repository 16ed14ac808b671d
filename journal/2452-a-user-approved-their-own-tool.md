# A user approved their own tool

**How it showed.** A review of the documents' caveats found it. With the guide's `authorize`, the user who had asked for a refund could approve it.

**Cause.** One rule decided both who may chat and who may reply.

**Fix.** Runnel cannot know whom a wait asks, so it refuses until it is told. `authorize_reply` says so in all three servers and in AG-UI's route. A server that is open to everybody has no users to tell apart, and needs none.

**Cost.** An application with both a check and waits must add one argument. The 403 names it.

**Test.** `test_being_let_into_a_conversation_gives_no_right_to_reply`, and its namesake in `turns.test.ts`.
