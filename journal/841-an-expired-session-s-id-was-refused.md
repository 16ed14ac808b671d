# A new session under an expired session's id was refused

**How it showed.** A tester of the fixes to the adapters let a Claude session expire. The same store's `load` gave `None`, and every append of a new session under that id was refused (`expired-session-id-is-refused`).

**Cause.** Since [entry 766](766-a-session-s-tail-passed-for-the-whole.md) a store remembers each transcript's life, and only its own `delete` made it forget one.

**Fix.** After a `load` that finds the transcript gone, the store looks at the next entry that has a `uuid`. If that has no parent, it begins a new session. Otherwise it is the old one's rest, and is refused.
Just to forget the life would bring the old bug back whenever a page loaded a session that was still running.

**Test.** `test_a_key_that_loads_nothing_can_be_begun_again_but_not_continued`. The case now passes, and so does `resumed-session-expires`.

**Cost.** After such a `load`, a batch that has no message, such as a title, is stored whichever session it is from. A store cannot tell apart two sessions that it runs at once under one key.
