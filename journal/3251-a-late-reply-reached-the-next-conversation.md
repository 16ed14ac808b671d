# A late reply or stop reached the name's next conversation

**Found by** a review of [2810](2810-a-late-trim-kept-a-deleted-title.md), which looked for the same mistake elsewhere.

**How it showed.** A reply or a stop that was held up while its conversation was deleted and begun anew was stored in the new one. If that had a turn with the same id, it was approved or stopped.

**Cause.** Both appends required only that the channel exists.

**Fix.** They name the life that they have read. A stop of a conversation that is gone is ok, and a reply gets `NotWaiting`. A token that cannot read has seen no life, so its stop applies to whichever it meets.

**Test.** `test_a_late_reply_or_stop_leaves_the_name_s_next_conversation_alone`.
