# A loan was recalled although its extend had come in time

## How it showed

In `timely-extend-refused`, a worker extends its loan 300 ms before the deadline, while a round through the log takes 450 ms. All three loans were recalled.

## The cause

An `extend` waits for an entry to be committed, which shows that its node still leads. It renewed the loan only then. A commit, unlike it, was spared while it waited.

## The fix

A loan is not recalled while an `extend` that its holder's connection has sent waits for the log.

## The test

`pools::an_extend_that_is_read_in_time_counts_however_long_the_log_takes` in the simulator, and the mutant `pool-timely-extend-is-recalled`. The fix costs nothing.
