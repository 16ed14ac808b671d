# The election timeout comes back

## The problem

With a fault every 8 s on forty machines, 119 of 123 followers waited for 800 ms before they gave their leader up. [One mistake](198-the-long-run.md) doubled the timeout for an hour, in the whole cluster.
That run's first mistake is not known. By reading, a pause or cut of over 800 ms never counted as one, but these did lengthen failovers:

1. **One follower's silence of 280 to 800 ms on one link** raised the floor, although the other follower refused the pre-vote and no election followed.
2. **A follower's own lateness** lengthens its timeout for 10 to 20 s, and an election needs both followers. In a run of `tokens-faults`, a node that had just restarted gave up after 801 ms and the other after 281. That stall was 1,417 ms.
3. **A quiet node took a tick that it had left out for a late one,** so its timeout was 347 ms in place of 280. A new script found that.

## Options

A needless election delays messages about as long as the stall would have. A high timeout delays every true failover. So the floor is worth keeping only against stalls that recur.

| Option | Verdict |
|---|---|
| No floor | A host that stalls nodes in turn would cause an election each time. Not built. |
| Any late heartbeat prolongs the floor | Among forty nodes some link is always late. Not built. |
| **The gap plus 150 ms, for 45 s, only after a real election. A leader's own stall prolongs it.** | Chosen. The script with a stall of another node every 31 s still has one election. |
| No lateness is recorded while a node catches up | It would give up sound leaders, and a noisy host would not be covered. Not built. |
| **A follower that is asked for a pre-vote waits at most 280 ms, or the floor** | Chosen. A leader's own lateness lengthens both timeouts, so it is still sat out. |

## What each gains

These are the simulator's times until a paused leader is replaced.

| | Without the change | With it |
|---|---|---|
| 50 s after a needless election | 700 to 800 ms, by the old rule | Under 310 ms |
| 25 s after a cut of 450 ms on one link | 511 ms, with the new floor | Under 310 ms |
| 2 s after one follower was paused for 380 ms | 781 ms | Under 380 ms |

Real nodes were measured only together with [5000](5000-catching-up-with-what-is-to-spare.md).

## The price

A network that stalls less often than every 45 s, or without stalling the leader's process, now costs up to one election in that time. Beside a follower that is cut off from the leader, the other sits out only 280 ms until a mistake has raised the floor.
Heartbeats have the same fields. A node of `38686322` still spreads its floor for an hour, and newer nodes follow it for as long as they hear it.

The script that required the hour now requires that the floor has ended 50 s after the last stall.
