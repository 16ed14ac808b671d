# An AG-UI retry mixed two answers

**Found by** a review of [2801](2801-runs-that-failed-or-were-left.md), which let a retry use a failed run's steps.

**How it showed.** A run failed while it stored an answer of over 256 KiB. Its retry was stored with the start of the failed answer and the rest of its own, and later attempts got that.

**Cause.** Pieces were named for their attempt and offset, and a retry has the same of both.

**Fix.** A piece is named for a hash of its text.

**Test.** `test_a_retry_stores_no_piece_of_the_failed_run_s_answer`.
