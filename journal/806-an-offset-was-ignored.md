# The command line ignored a time's offset

**How it showed.** A tester of the operator's tools found it. `runnel read --since 2027-01-06T07:18:17.250000+02:00` left out two hours of messages, and `suspend --until` lasted two hours too long (`time-with-an-offset`).

**Cause.** After a fraction of a second, `humantime` accepts any offset and takes it for UTC.

**Fix.** Such a time is refused, as it already was without a fraction.

**Test.** `a_time_in_another_zone_is_refused`, with the mutant `cli-time-offset-ignored`. It cost nothing.
