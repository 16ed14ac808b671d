# A new writer was refused after a seen refusal

**Found by** an independent test of the client libraries, as `a-new-writer-is-refused-after-a-seen-refusal`.

**How it showed.** In Python, a writer that was made straight after catching another's refusal got `EARLIER_SEND_REFUSED`.

**Cause.** The notice that the refusal had been seen joined the batch behind the new writer's message.

**Fix.** Notices go into the batch ahead of each later command.

**Test.** `test_a_new_writer_goes_on_at_once_after_a_seen_refusal`.
