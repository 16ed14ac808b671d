# 1023. A deeply nested A2A reply made its task and its owner's list unreadable

**How it showed.** A tester of the clients replied to a task with 32 nested objects around one array (`nested-reply-spoils-a-task`). Other replicas could then not get or cancel the task, or list any of its owner's.

**Cause.** The fix of entry 625 parsed a save's event, but not its snapshot. It assumed that copying a task refuses one that is too deep, which this version of protobuf does not do at that depth.
The SDK puts a reply into the task's history, and saves that with an event which does not hold it.

**Fix.** A save parses its snapshot too, inside the envelope that a listing or a subscription adds, and is refused with `BAD_REQUEST` if that fails. A record without a snapshot needs no more,
since no part of an event lies deeper in the task than in the event.

**Test.** `test_no_nesting_outside_its_event_makes_a_task_unreadable`. The case now passes.

**Cost.** One more copy, encoding and parse of each snapshot. A task that was spoiled earlier has to be deleted.
