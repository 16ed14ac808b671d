# A low limit on a message ended trimming

**How it showed.** An independent test of turns and adapters found it. With 4 KiB, `keep` stopped after about 350 turns (`a-low-message-limit-ends-trimming`).

**Cause.** The `trim` record had the hash of every id.

**Fix.** It keeps as many of the latest ids and keys as fit, and an `ids` record takes more.

**Still open** is `a-long-queue-outgrows-its-trim-record`. The record also names each turn that was queued at its cut. A later trim, with fewer behind it, succeeds.

**Test.** `test_a_trim_fits_in_a_topic_that_takes_only_small_messages`.
