# A listing passed over a kept batch

**How it showed.** A review of [2440](2440-a-kept-batch-refused-a-projects-listing.md) found it. The Claude store did not list a session whose only batch the SDK had given up, so `continue_conversation` would resume an older one.

**Cause.** A load counted the kept batches, and a listing did not.

**Fix.** A listing folds them into each session's summary and time, and writes nothing. It leaves out those of a session that has since been deleted. Their time is on the server's clock.

**Test.** `test_a_kept_batch_fails_no_listing_and_begins_no_session_unasked`, and the one after it.
