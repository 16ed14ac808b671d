# 915. Doubt ended before the entry was sealed, and a message left early

**How it showed.** The author of [861](861-doubt-undid-a-split.md) found it by reading, and a script has now reproduced it. The leader hears only one other node, and one of the two has clocks that are 3 s behind.
It takes a message, and in the same turn hears the third node. After `history` was shortened to 20 s, that message left 3 s early.

**Cause.** A message gets its time when the leader takes it, but doubt was logged as it stood when the entry was sealed. A split goes by the message's time and the logged doubt.

**Fix.** A batch remembers the widest doubt with which it took a message. If that is wider than the doubt at the seal, the leader logs it as the entry's last command.
There it reaches the summary, and lengthens none of the entry's leases and suspensions, which was the objection to logging it first. No format changes.

**Cost.** Each send looks at the clock's bounds once more. After a split, messages from just after such a doubt may stay longer by up to its width, as those from before it do.

**Test.** `history::a_message_that_was_taken_just_before_doubt_ended_does_not_leave_early_after_a_split`, with the mutant `history-doubt-ends-before-the-seal`.
