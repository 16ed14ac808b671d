# A reboot beside runaway clocks

**How it showed.** C is down, B has no power, and both of A's clocks gain 30% for 20 s. B boots, takes A's bounds, and puts its own right clock in quarantine ([3950](3950-a-starting-node-outvoted-its-own-clock.md#still-open)).
Neither node can tell that from a B that has booted with a slow clock.

| Option | |
|---|---|
| Always take in both clocks, or wait for a third | One machine that boots in 1970 beside an absent one would stop all timers, or the cluster. |
| Take in B's clock on either side, within a limit | Two machines that reboot during a false leap ahead would outvote the witness that kept running, and things would end early. Not built. |
| **Take in a clock that is behind, as far back as A's last vote** | Never early. |

However fast A's clocks run, the time is not before their last vote. So an earlier clock is certainly wrong, and changes nothing, as before. The width of A's bounds says when that vote was, so no field is needed.
Any later clock may be right. B stretches the bounds that it copies to that clock, and is then just like a node that has restarted: the two are a tie until a third clock settles it.
That applies only if A's bounds are unchecked and its own clock has not leapt.

The first form stretched them exactly to B's clock, and failed at 15%: wide bounds have no margin, so rounding put the clock in quarantine, as in 3950. They now end 100 ms before it.

**Cost.** If B's clock really is slow, things end late by its error, which is at most about the time for which A was alone. Beside runaway clocks, spans that begin during the tie end late by the difference, which was 80 s at 400%. If two machines reboot with the same such error, they outvote A.

**Still open.** If A's two clocks *lose* over an eighth, B takes that time. At 30% the log was 6.1 s behind, also after C's return. No span ended early in that run. Mending it needs the second option, and never early wins.

**Tests.** `a_node_that_reboots_does_not_take_its_time_from_one_whose_two_clocks_have_run_away` has the mutant `clock-rebooted-node-yields-to-one`. Two more have a B whose clock is wrong, within the limit and beyond it.
