# A step that was too large for a quota parked its conversation

**Found by** an independent test of the libraries and adapters.

**How it showed.** Under a quota of 8 KiB a second, a tool with a result of 600 kB ran three times.

**Cause.** The broker's `MESSAGE_TOO_LARGE` counted as the worker's failure, and never reached the handler.

**Fix.** The step raises it, as it does for a result above 1 MiB. A wait's prompt of that size was not tried.

**Test.** `test_a_step_that_is_too_large_for_a_quota_raises`.
