# 5365. A stop undid a graph's masking of the user's message

**Found by** an independent test. A hook masked a card's number in the user's message, and the user stopped the answer. The next turn's model got the number. With a checkpointer it does not.

**Cause.** Only a finished turn had its changes to `messages`. Any other gave its `content` and its answer.

**Fix.** After each of the outermost graph's steps, the messages before the answer are compared with those that the turn began with. A new difference becomes a private part before the next node runs. An earlier release passes over that part.

**A sibling,** which the fix's test found. A mask that was made in place was lost at a takeover, since the user's message was stored as a reference, and only whole messages are watched. It is now stored whole.

**A fault of the fix,** which an independent test found. The answer was taken to begin at the first new message of the assistant's, so a summary in front made a stop erase all behind it. It now begins after the last earlier message and the user's.
The same test showed that a retrieved document which the model had refused then failed every later turn. So a failed turn's changes count only if the user's text is no longer there whole, and its additions only if they replace that message.

**Cost.** A turn stores its message once more. A graph that trims or summarises its history has one more step in that turn.

**Tests.** `test_a_masked_message_stays_masked_after_an_unfinished_turn`, `test_a_history_that_a_stopped_turn_has_rewritten_is_not_lost`, and the program `a_hook_that_edits_the_user_s_message_in_place`.
