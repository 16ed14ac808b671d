# A freeze over slow links sometimes keeps a send waiting for over 10 s

**How it showed.** [Journal 590](590-a-slow-disk-and-a-death-under-load.md) saw 10.1 s once. In [the ninth check](1100-the-ninth-check.md), `slow-disk-and-a-death-under-load` met the same fault and waited for 15.1 s:
round trips began to take 560 ms, and 3.4 s later a node froze. On its own that fault took 10.7 s in one of eight tries, and 4.8 to 8.8 s in the others. At d74fd13 it took 5.5 to 9.8 s, which is too few tries to tell whether it has got worse.

**Cause.** None has been found. The same fault passes in the simulator, in `a_node_that_freezes_over_slow_links_is_replaced_in_time`.

**Not fixed,** and not yet tried.

**Test.** `freeze-over-slow-links-under-load` is expected to fail, but mostly passes by chance.
