# A waiting producer paid for each try

**Found by** an independent test of the fix in [2321](2321-a-producer-no-longer-waited-for-readers.md), as `a-waiting-producer-uses-up-its-rate`.

**Cause.** A limit on unread messages is checked when an append is applied, after it has been charged. The HTTP server tried again every 100 ms, and each try was charged.

**Fix.** One request is charged once: the later tries are held to no rate. They still go through the log, so their pauses double up to 1 s, which makes 13 tries at most in place of 100.

**Cost.** A producer that has waited long notices a commit up to 1 s later.

**Test.** `quotas::an_append_that_waits_for_its_readers_is_charged_once`.
