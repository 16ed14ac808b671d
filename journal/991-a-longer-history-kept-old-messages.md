# 991. A longer history kept a message too long

**How it showed.** A tester of the core changed `history` from 20 s to 22 s, and read a message at 1.4 times that age (`longer-history-keeps-old-messages`). The guarantees allow 1.25.

**Cause.** `Record::push` adds a message to the last stamp if that ends in the present period, which is a quarter of `history`. A stamp from before the change can begin in the period before, so it grew to nearly two.

**Options.** Beginning a new stamp after each change would use up a record's eight stamps when changes come often. Storing when the last stamp began would make every record larger. Neither was built.

**Fix.** The pass of [790](790-a-shorter-history-kept-old-messages.md) now follows every change after which an old period may lie across two new ones, and not only a shortening.

**Cost.** Such a lengthening costs what a shortening does, and its answer [waits for the pass](920-a-shorter-history-was-answered-early.md). A change to never, or to a multiple of the old value, costs nothing.
The bytes of a stamp that is split stay with its later part here too. So in a topic without groups they count towards `max_unread_bytes` for as long as they did before this fix.

**Test.** `history::a_message_leaves_in_time_after_the_history_is_made_a_little_longer`, with the mutant `history-only-a-shortening-splits-stamps`.
