# A carry made the parser of durations panic

**How it showed.** A tester of [1182](1182-a-huge-deadline-panicked.md) gave `18446744073709551615s1000000000ns` to `--deadline` and to `--idle`, and the command panicked.

**Cause.** `humantime` 2.4.0 checks its sums, except for the carry of exactly a billion nanoseconds into the largest number of seconds.

**Fix.** The terms are first parsed one by one and added up. A sum that no duration can hold is a usage error. `handshake_time` in a configuration file gets the same check.

**Cost.** None. The scenarios of `runnel bench` still go to `humantime` directly.

**Test.** `terms_that_overflow_only_by_their_carry_are_an_error`, with the mutant `cli-duration-carry-panics`.
