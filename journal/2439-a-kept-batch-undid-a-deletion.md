# A kept batch undid a deletion

**How it showed.** An independent test of these fixes found it. A session that another server had deleted was stored later (`a-kept-batch-undoes-a-deletion`).

**Cause.** The retry of [2403](2403-an-outage-dropped-an-exchange-of-a-session.md) could not tell a session that was never stored from one that was deleted.

**Fix.** Only a load or an append of that session begins it.

**Test.** `test_a_kept_batch_fails_no_listing_and_begins_no_session_unasked`.
