# A stream outlasted its authorization

**How it showed.** An independent test of turns and adapters found it. A user who was removed got messages 65 s later (`a-stream-outlasts-its-authorization`).

**Cause.** Access was checked once, and a stream had no end.

**Fix.** The engine ends server-sent events after 50 s, and at a deletion. Calling `authorize` again on a timer would have missed a logout, which middleware and dependencies decide only for a new request. When a conversation begins under a watched name, the routes call `authorize` again, and an application's own route ends.
The cost is a reconnect for each reader every 50 s, with the running answer sent again.

**Test.** `test_events_do_not_pass_to_a_name_s_next_owner`, and "its events end after a while" in `turns.test.ts`.
