# 2210. A missing pack undid a shorter history

**How it showed.** An independent test of cold history shortened `history` while the bucket answered 404, and later read a message that should have gone. [Entry 2201](2201-one-answer-passed-for-damage.md) makes that an outage, but a pack that is really missing may be copied back.

**Cause.** The pass gave such a channel up, and guessed a time after any other error. While it waited for the bucket, it kept every other channel and topic waiting.

**Fix.** The channel is put off and tried again after the others, and other topics take their turns meanwhile.

**Tests.** `a_shorter_history_holds_for_a_missing_pack_that_is_copied_back` in the simulator.

**Cost.** While a pack is missing, a change of its topic's `history` may go unanswered until its messages have aged or its channels are deleted.
