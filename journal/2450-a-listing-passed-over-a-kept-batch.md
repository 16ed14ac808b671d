# A listing passed over a kept batch

**How it showed.** A review of [2440](2440-a-kept-batch-refused-a-projects-listing.md) found it. The Claude store did not list a session whose only batch the SDK had given up, so `continue_conversation` would resume an older one.

**Cause.** A load counted the kept batches, and a listing did not.

**Fix, in part.** A listing folds them into a stored session's summary and time, and writes nothing. Their time is on the server's clock.

**Still open** is a session of which nothing is stored. Two fixes failed their independent tests, and were undone:

| Tried | What went wrong |
|---|---|
| List it from memory | If another server had deleted it, `continue_conversation` stored it again (`a-listing-revives-a-deleted-session`). |
| Also have each deletion leave an empty channel for a day | Deletions freed no room under `max_channels` (`deleted-sessions-free-no-channels`). Whatever had refused the batch could refuse that mark too, and the session then returned. |

A second review agrees that this server cannot tell the two cases apart unless a deletion leaves a trace. One shared channel of deletions would avoid the second fault, and was not built: a full quota or disk would refuse its records, so either deletions would fail when they are needed most, or the doubt would remain.

**Test.** `test_a_kept_batch_dates_its_session_in_a_listing_until_that_is_deleted`. `test_a_session_whose_only_batch_was_given_up_is_listed` is expected to fail.
