# After a reconnect, an overrun was reported as a loan's ordinary end

## How it showed

Seeds 8400290, 2400808, 8450228, 13451743 and 15452755 failed at `b01cabf` with "a loan ended though it was neither caught up nor paused". In the first, a client
moves to a new connection just as its loan is recalled. No node has failed.

## The cause

The leader tells of an overrun once, on the hold's connection. If that connection is closing, the news is lost. The client's `reattach` is then refused
with `HOLD_LOST`, which the libraries report as the ordinary end. The documents allow that only after a failover.

## The fix

A leader remembers its latest 1,024 overruns, and tells a session of its own again when that session opens the shard. The libraries are unchanged.

## The test

`pools::an_overrun_is_reported_although_the_connection_that_told_of_it_was_lost` in the simulator, and the mutant `pool-overrun-lost-with-its-connection`.
The fix costs 16 KiB on the leader of a shard that has had so many overruns.
