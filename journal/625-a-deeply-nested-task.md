# A deeply nested A2A task made its owner's list unreadable

**How it showed.** A task with JSON data of about 32 levels was saved. From then on, reading it or listing any of its owner's tasks raised `DecodeError`.

**Cause.** As with [a turn's message](383-a-conversation-that-no-server-could-hold.md), the writer took more than readers could parse. Protobuf reads 100 levels. The store's copy of the task
refused what was deeper, but the envelope of the stored event adds one more.

**Fix.** A save parses its encoded event, and is refused with `BAD_REQUEST` if that fails.

**Test.** `test_no_nesting_makes_a_task_or_its_owner_s_list_unreadable`.

**Cost.** One more parse of each event.
