# A repeat was charged while its record was being loaded

**This was [undone](5207-the-waiting-room-is-undone.md), and its tests and mutants are only in the history.**

**Found by** an independent test. **Cause.** Only the record shows that an append is a repeat, and the append was logged and charged before the record had come.

**Fix.** If its subject has a rate, such an append [waits](5210-calls-wait-outside-the-log.md) for its record, for up to 0.5 s. A refund was not chosen, since a subject could then log large repeats to dormant channels for nothing.

**Cost.** The lookup comes before the sync, and no longer beside it. A repeat whose lookup takes over 0.5 s is still charged.

**Test.** `no_repeat_is_charged_while_its_record_is_being_loaded`.
