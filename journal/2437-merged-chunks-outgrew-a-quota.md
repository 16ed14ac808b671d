# Merged chunks outgrew a quota

**How it showed.** An independent test of these fixes found it. Under 4 KiB a second a turn restarted, and was charged a failure (`merged-chunks-outgrow-a-quota`).

**Cause.** A record above a minute's worth of a quota gets `MESSAGE_TOO_LARGE`, and waiting merges chunks into such a one.

**Fix.** A piece of an answer that is refused so is halved, in the output and in a `start` or an `end`. A step, or a part without text, cannot be split, and still fails its attempt.

**Test.** `test_a_record_that_is_too_large_for_a_quota_is_split`.
