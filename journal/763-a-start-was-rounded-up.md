# The start of a read was rounded up

**How it showed.** A tester of the clients noted `datetime.now()`, sent a message, and read since that time. About three times in four, Python left the message out.

**Cause.** Python rounded every time up to a millisecond. That is right for the end of a suspension, but messages' times are rounded down. Rust and TypeScript take whole milliseconds.

**Fix.** The start of a read is rounded down, in whole numbers, so that a message's own time also finds it.

**Test.** `test_a_read_since_a_time_has_the_messages_of_that_millisecond`. The case `since-rounds-up` then missed none of 300.

**Cost.** A read can begin with a message that was sent less than a millisecond before its start.

**What remained.** The tester found up to 2% of messages stamped a millisecond before their send. [918](918-a-message-was-dated-before-its-send.md) has the causes.
