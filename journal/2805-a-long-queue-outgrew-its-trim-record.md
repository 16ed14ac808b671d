# A long queue outgrew its trim record

**How it showed.** An independent test of [2466](2466-a-low-limit-on-a-message-ended-trimming.md) found it. With messages of 4 KiB, a trim ahead of 54 queued turns was refused (`a-long-queue-outgrows-its-trim-record`).

**Cause.** The `trim` record names each turn that was queued at its cut.

**Fix.** If they do not fit, all but the first go into `queue` records ahead of it. Those mean nothing until the `trim` names them, so a trim that is cut short changes nothing. A trim that fitted before is written as before.

**Test.** `test_a_trim_keeps_a_queue_that_outgrows_its_record`.
