# A kept batch listed a deleted Claude session's remnant

**Found by** an independent test of the fix in entry 2450, which caused it.

**How it showed.** A deleted session was continued through an outage. It was then listed as the newest, though it loaded as nothing.

**Cause.** The listing took any channel that exists for a stored session, and added its kept batches. A refusal leaves a remnant, which is a channel too.

**Fix.** Kept batches count only for a session that has a transcript.

**Test.** `test_a_kept_batch_lists_no_remnant_of_a_deleted_session`, and the case `a-kept-batch-lists-a-deleted-session-s-remnant`.
