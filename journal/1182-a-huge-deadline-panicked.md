# A huge deadline made a command panic

**How it showed.** A tester of the operator's tools ran `runnel cluster init --deadline 300000000000years`, which panicked.

**Cause.** The flag took any duration, and the command added it to the clock's time.

**Fix.** `--deadline`, `--timeout`, `--valid-for`, `--expires` and `--handshake-time` have the limit that topics' durations already had, about 285,000 years. More is a usage error.
No panic was seen with any of the others. `runnel bench readers` saturates its sums, and is unchanged.

**Cost.** None.

**Test.** `a_duration_that_no_clock_can_hold_is_a_usage_error`, with the mutant `cli-deadline-overflows`.
