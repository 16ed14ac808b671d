# Readers waited in a deleted topic

**How it showed.** A tester of the broker's core found it. A topic was deleted and created again while a reader awaited a channel's creation. A long-poll that began in the new topic
was then told that it was up to date, 14.5 s after a message had been acknowledged.

**Cause.** A follow is for a topic's id. A deleted topic's record reads as vacant, so the follow was parked again, where no birth could wake it. A node's HTTP readers share one follow by name, so new readers joined that one.

**Fix.** Such a follow ends with `UNKNOWN_TOPIC`. An HTTP reader that shares it then asks for itself, since it may have begun in the new topic.

**Cost.** Each of those readers makes one more call. One that began in the old topic goes on in the new one, if that is there by then.

**Tests.** `reader-waits-in-a-deleted-topic` passes. `a_reader_that_awaits_creation_is_told_when_the_topic_is_deleted` has the mutant `stream-reader-waits-in-a-deleted-topic`.
`a_reader_that_awaits_creation_asks_for_itself_whether_its_topic_is_gone` covers the shared follow.
