# A kept batch refused a project's listing

**How it showed.** An independent test of these fixes found it. At a quota of stored bytes, no session could be listed (`a-kept-batch-refuses-a-project-s-listing`).

**Cause.** [2403](2403-an-outage-dropped-an-exchange-of-a-session.md) had a listing write the kept batches first.

**Fix.** That is undone. `continue_conversation` may thus pass over a session whose latest batch is not written yet.

**Test.** `test_a_kept_batch_fails_no_listing_and_begins_no_session_unasked`.
