# An A2A subscriber was not told of lost events

**How it showed.** A reader of the adapters suspected it, and a test confirmed it. A topic's `history` was shortened, and took a task's first records. A `subscribe` without a version gave the later events as if they were all.
One with a lost version ended at once, as it does for a task that has finished.

**Cause.** `RecordLog.tail` began at the oldest record that was held, and took `NOT_HELD` for a deletion. Only loads checked a channel's start ([entry 766](766-a-session-s-tail-passed-for-the-whole.md)).

**Fix.** `tail` makes the same check in both cases, and raises `Refused`. A subscriber whose events are all still held gets them as before.

**Test.** `test_a_subscriber_is_told_of_events_that_have_been_lost`.

**Cost.** One more read when a subscription ends because its task is gone.
