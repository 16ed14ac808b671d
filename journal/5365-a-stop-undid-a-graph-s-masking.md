# 5365. A stop undid a graph's masking of the user's message

**Found by** an independent test. A hook masked a card's number in the user's message, and the user stopped the answer. The next turn's model got the number. With a checkpointer it does not.

**Cause.** Only a finished turn had its changes to `messages`. Any other gave its `content` and its answer.

**Fix.** After each of the outermost graph's steps, the messages before the answer are compared with those that the turn began with. A new difference becomes a private part before the next node runs. An earlier release passes over that part.

**A sibling,** which the fix's test found. A mask that was made in place was lost at a takeover, since the user's message was stored as a reference, and only whole messages are watched. It is now stored whole.

**Cost.** A turn stores its message once more. A graph that trims or summarises its history has one more step in that turn.

**Tests.** `test_a_masked_message_stays_masked_after_an_unfinished_turn`, and the program `a_hook_that_edits_the_user_s_message_in_place`.
