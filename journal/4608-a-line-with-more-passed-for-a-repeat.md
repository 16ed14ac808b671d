# 4608. A line with more than the stored turn passed for a repeat

**Found by** an independent test. A second import dropped the results that the first had lacked. Reviews had found the same for a status, a parent, usage and very large numbers, and for a half-imported turn whose id an earlier release's checkpoint had.

**Cause.** Only the message and the answer were compared, and a known id without a turn counted as trimmed.

**Fix.** Every field that a line has is compared, and a difference is refused by its name. Stored turns never change, so the results are not filled in. The half-imported turn is stored with `again`.

**Test.** `test_a_line_that_has_what_the_stored_turn_lacks_is_no_repeat`, and `test_a_repeat_stores_a_half_imported_turn_whose_id_an_earlier_checkpoint_has`.
