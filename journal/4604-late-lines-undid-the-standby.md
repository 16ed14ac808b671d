# 4604. Late lines undid the standby

**Found by** an independent test. A cut link or a frozen follower brought back deleted conversations and trimmed turns, and removed later ones.

**Cause.** Nothing ordered the imports of one conversation.

**Fix.** [4601](4601-the-standby-is-fenced.md), which has the costs.

**Test.** `test_no_earlier_batch_undoes_a_later_one`, `test_an_append_that_comes_after_the_deletion_leaves_nothing`, and `test_turns_standby_model.py`.
