# A listing passed over a kept batch

**How it showed.** A review of [2440](2440-a-kept-batch-refused-a-projects-listing.md) found it. The Claude store did not list a session whose only batch the SDK had given up, so `continue_conversation` would resume an older one.

**Cause.** A load counted the kept batches, and a listing did not.

**Fix.** A listing folds them into each session's summary and time, and writes nothing. It leaves out those of a session that has since been deleted. Their time is on the server's clock.

An independent test then deleted such a session through another server, and `continue_conversation` stored it again (`a-listing-revives-a-deleted-session`). So a deletion now leaves a mark for a day. A session of which nothing is stored is listed only for that long, and only without a mark. That costs two calls and one record for each deletion. A deletion goes on if there is no room for its mark, so a store whose batch has found no room tries a mark too, and does not list the session if that is refused.

**Test.** `test_a_session_that_was_deleted_before_it_was_stored_is_not_listed`, `test_a_kept_batch_fails_no_listing_and_begins_no_session_unasked`, and the one after it.
