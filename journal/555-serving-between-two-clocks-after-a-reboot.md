# Two nodes that rebooted with clocks some seconds apart never served

**How it showed.** In `reboot-with-a-wrong-clock` ([612](612-a-reboot-with-a-wrong-clock.md)), the third node is down and the other two reboot with clocks 5 s apart. No shard served.

**Cause.** A starting node refused bounds that took in two clocks, because spans were counted from the earlier one. Since [550](550-spans-counted-from-a-time-that-lagged.md) they are not.

**Fix.** After waiting 4 s for a third clock, a node starts with bounds that take in both, if they are within 9 s of each other.

**Test.** `drift::two_nodes_that_reboot_with_clocks_some_seconds_apart_serve_and_end_nothing_early`, with the mutant `clock-two-that-disagree-never-start`.

**Cost.** Until the clocks are set or the third node returns, things end late and messages get early times, by up to the difference.

**What stays open.** With a larger difference the nodes still wait. Nothing tells which clock is right, so to serve they would have to count from the later one, and would store deadlines that
stay an hour or a year late after the clocks have been set. Beyond 10 s that breaks promise 8 in place of promise 11. `two_nodes_that_reboot_with_clocks_an_hour_apart_serve` is expected to fail.
