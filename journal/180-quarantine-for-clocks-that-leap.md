# A wall clock that leaps loses its vote for ten minutes

## The problem

The [bounds on the time](070-two-bounds-on-the-time.md) followed the median of the wall clocks at once. When two of three clocks were a
day ahead for 3 s, a 30-minute suspension delivered immediately. Log time never goes back and recovers by running an eighth slow, so
new streams with an `expires_at` would have vanished for the next eight days. One bad time server can do that to every node.

## The options

Only the last was built. The others were rejected by the reasoning given here, and not by measurement.

- **Ignore a median that is outside the bounds.** The bounds then widen by an eighth of the time that passes. After ten minutes they
  are 75 s out on each side, and they swallow a leap of 2 s after 16 s.
- **Subtract each jump from the wall clock, and vote with the result.** This keeps the wall clock's rate. But the size of a jump during
  a pause is known only to an eighth of the pause, and the corrected clock would vote as if it were exact. A node that reboots during
  the leap has seen no jump, so a rolling reboot would hand the majority to the false time.
- **Stop serving during a leap.** Sends don't need the time, and a real correction would cost a ten-minute outage.
- **Take the vote away from a clock that is outside its node's bounds.** It does not matter whether the node saw the jump.

## The choice

A clock outside the bounds is in [quarantine](../crates/core/src/host/clock/mod.rs) for ten minutes. If no clock has a vote, the bounds
advance at the wall clock's rate. In the unit test they stay within 10 ms for ten minutes, on monotonic clocks that are 9% fast or slow.
A node in quarantine reports its bounds in place of its clock, so a peer that was paused or restarted gets narrow bounds back.

A clock that has never jumped keeps its vote even where another node's bounds contradict it. That is how a suspended virtual machine,
whose monotonic clock stood still, learns the time without waiting.

Across a restart, the node needs a clock that kept running. It saves its bounds in a note in the log, with the boot's id and
`CLOCK_BOOTTIME`, and the next process treats the gap as a pause. A separate file would need no sync, but it would need a thread so that a
hung disk could not stop the engine, and the simulator would not cover it. The note rides with other writes once a second, and costs an
idle node one sync a minute. After a reboot of every machine nothing is known, and the wall clocks are believed.

The cost is that a real correction also waits ten minutes, as does a cluster whose virtual machines were all suspended.

## Wrong guesses

- The first version shared saved bounds only while the node's own clock was in quarantine. A script rebooted two machines with wrong clocks
  and restarted the third, whose clock was right. It told them nothing, they outvoted it, and a suspension ended early. Nodes now always
  share their bounds, with a flag that says whether they are provisional.
- The same version discarded votes outside the bounds only when some clock was in quarantine. But a rebooted node's first heartbeat can arrive
  before that node has any bounds by which to notice its leap. Such votes are now always discarded, unless the clock has never jumped or a
  majority has served its quarantine.

The scripts are in [`leaps.rs`](../crates/sim/tests/simulation/leaps.rs), and [the guarantees](../docs/guarantees.md#leaps-of-the-wall-clocks) list what cannot be known.
