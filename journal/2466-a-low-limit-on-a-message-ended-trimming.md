# A low limit on a message ended trimming

**How it showed.** An independent test of turns and adapters found it. With 4 KiB, `keep` stopped after about 350 turns (`a-low-message-limit-ends-trimming`).

**Cause.** The `trim` record had the hash of every id.

**Fix.** It keeps as many of the latest ids and keys as fit, and an `ids` record takes more.

[2805](2805-a-long-queue-outgrew-its-trim-record.md) does the same for a long queue.

**Test.** `test_a_trim_fits_in_a_topic_that_takes_only_small_messages`.
