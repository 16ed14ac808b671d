# The test of late witnesses passed without its fix

**How it showed.** The mutant `witness-lag-holds-back-earlier-writes` survived.

**Cause.** The bug of [335](335-timers-and-slow-majorities.md) stops a shard only for as long as the load lasts. The script ended its load before it began to wait.

**Fix.** The broker needed none. `a_shard_whose_witnesses_are_always_late_acknowledges_sends_while_the_load_lasts` gives each send 10 s while more keep coming, and fails with the mutant. The earlier script stays.
