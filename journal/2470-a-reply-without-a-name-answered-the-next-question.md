# A reply without a name answered the next question

**How it showed.** A run of the same checks against all three servers of turns found it. A reply without a `name` was posted twice, and the repeat approved the turn's second question.

**Cause.** Such a reply went to whichever wait was open.

**Fix.** It is refused once the turn has waited before, since nothing tells which question it means.

**Test.** `test_a_repeated_reply_without_a_name_answers_no_later_question`.
