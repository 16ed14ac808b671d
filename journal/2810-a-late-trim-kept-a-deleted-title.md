# A late trim kept a deleted title

**How it showed.** An independent test of turns found it. A trim that raced a deletion stored the old title in the name's next conversation (`a-late-trim-keeps-a-deleted-title`).

**Cause.** Its appends required only that the channel exists.

**Fix.** They name its life, and the trim begins again if that is over.

**Test.** `test_a_trim_writes_nothing_into_the_name_s_next_conversation`.
