# 5390. A stop dropped a text that an earlier turn had too

**Found by** an independent test. A graph wrote its history anew with new ids, and said "Paid." in two turns. After a stop of the second, the next model knew of one payment.

**Cause.** A mend of [5365](5365-a-stop-undid-a-graph-s-masking.md) left out of the answer each text that the turn had also put in front, as a summary is. With new ids, that was the whole history.

**Fix.** A text that the history had before the turn is never left out.

**Open.** If the rewriting node asks no model, its messages are shown as the turn's answer. An unfinished turn then gives them to later prompts twice, as it did before that mend.
Dropping each text only once would still lose the payment where the rewritten history is not shown. Texts have no ids in a turn's parts, so the copy looks like a repeat.

**Tests.** `test_a_stop_keeps_a_text_that_a_rewritten_history_has_too`. `test_a_stop_does_not_repeat_a_rewritten_history` is expected to fail.
