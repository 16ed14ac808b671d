# A worker that had already reconnected was taken for dead

## How it showed

In `quick-reconnect-counts-as-death`, a pool worker's new connection reaches the leader 0.25 s before the leader sees the old one close.
In 3 of 3 tries the worker lost its loan, and an attempt was counted.

## The cause

Reading an `Open` called off a departure that had been noted, but did not prevent a later one. The `Open` waited for the log, the old
connection closed meanwhile, and nothing called that departure off.

## The fix

A session's binding remembers which connection has last sent an `Open`. The close of any other is no departure while that one is there.
Calling the departure off when the `Open` is bound would also pass the case, but not if the log takes longer than the grace.

## The test

`worker_deaths::a_worker_that_is_back_before_its_old_connection_is_seen_to_close_keeps_its_loan`, and the mutant `death-of-a-worker-that-is-back`.
The fix costs nothing.
