# 4001. Two slow clocks look like a leap

**Problem.** C is down, B has no power, and both of A's clocks lose over an eighth. B boots and takes A's time ([3953](3953-a-reboot-beside-runaway-clocks.md)). This stays a known issue.

## Proof

Take two worlds. In the first, A's clocks lose 6 s in 20, and B's is right. In the second, A's are right for 14 s, and B boots with a clock that is 6 s fast.
B has no monotonic clock that spans the time, and A has heard nobody. So every reading and every packet is the same in both. Most wall clocks are right in both, since C's may be.
The true times differ by 6 s, so whatever date the two give a message is wrong in one world.

C's return does not settle it if C has rebooted too. If its clock agrees with B's, either A's clocks were slow, or two machines have booted during a false leap, which is promised to have no effect for ten minutes.

| Option | Why not |
|---|---|
| Take in B's clock, as one that is behind | In the false leap two clocks then outvote A, and things end early by as long as A was alone. |
| Follow at once, as a leap that keeps the spans' lengths | The log's time can't go back after a false leap. It needs a limit, a rule for a C that has restarted and one for a C that has rebooted, and mends nothing before C's return. |
| B waits while its clock is ahead of a lone peer's bounds | This is the only rule without a wrong date, and it is possible. But one boot with a fast clock beside an absent node would stop the cluster, which `a_node_that_reboots_with_a_clock_far_out_changes_nothing_beside_only_one_other` forbids. That needs one wrong wall clock, and this bug needs a monotonic clock that is out by an eighth as well. |
| **Treat it as a leap** | This is what happens. None of the others was built. |

## What holds

3953 said that the log stays behind. It does so only until most clocks have served their ten minutes. A new test has losses of 15% to 80%, with a C that restarts or reboots.
The log was 3 to 18 s behind, and right to 5 ms from 603 s after C's return. No read left the message out. A suspension of 650 s lasted from 649.96 to 650.86 s.
