# A gaining clock lengthens suspensions while the third node is down

This bug was open when this was written. [551](551-a-third-witness-between-two-clocks.md) has since fixed it, except for what [553](553-two-clocks-that-nothing-tells-apart.md) shows to be impossible.

**How it shows.** In seed 16000029, node 3's wall clock gains 15% while node 2 is down. A suspension for 965 ms then ends 596 ms late, where 400 ms are allowed. Seed 16001239 has failed likewise.

**The cause.** Two nodes whose clocks disagree cannot tell which is right. A suspension for a duration is counted from the later clock, and ends by the earlier one, so that it is never too short.

**What was considered.** Going by either clock alone ends suspensions early if that is the wrong one. Making suspensions wait for the third node stops a majority from serving. A duration could be
timed by the leader's monotonic clock as well, but that does not survive a failover. None of these was built.

**The tests.** `drift::a_clock_that_gains_while_the_third_node_is_down_lengthens_no_suspension` is expected to fail. Seed 16000029 is among the drawn seeds of `drift::`. It still runs, and is
expected to fail with exactly that one violation. Any other failure of it, and any failure of another seed, fails the test.
