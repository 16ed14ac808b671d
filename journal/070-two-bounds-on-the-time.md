# Two bounds on the time of day

## The problem

A node had one time. It ran by the monotonic clock and jumped ahead to the wall clocks' median. Whenever it lagged, a suspension
was counted from too early a moment, and the jump then cut it short. [041](041-bugs-found-by-simulation.md) mended three ways
to lag and left a fourth. As a script: one node is away, one wall clock is wrong, and the other two nodes, with monotonic clocks
9% slow, are paused for 12 s. A suspension of 8 s lasted 6.93 s.

Reading found the mirror image, which the simulator could not draw: a monotonic clock that is fast carried the log's time ahead
without limit, since nothing ever slowed it. That script failed too.

## The options

Only the last was built.

- **Keep pace after a pause as well.** That is what seeds 107168 and 177709 had undone. After 8 s, a slow monotonic clock and a
  wall clock that has stepped half a second look the same, so any single time is wrong for one of them.
- **Serve nothing while the time is in doubt.** Right and simple, but two clocks that drift apart while the third node is away
  would stop every send, and sends don't need the time.
- **Put both bounds in every entry.** Back-offs, `idle` and `history` could then never be early either, but it changes the
  log's format and the channel's record, for a case that needs a node away, a wrong clock and two pauses at once.
- **Keep both bounds on the node.** Entries carry the earliest. The leader adds its doubt to a suspension's duration before it logs it.

## The choice

The [bounds](../crates/core/src/host/clock/mod.rs) widen by an eighth of the monotonic time that passes, and only a wall clock
narrows them. A rule that can't decide leaves them wide, which costs time and no answer. A property test draws pauses, silences,
steps and rates from 0.9 to 1.1, and requires that the true time is always between them.

Two things keep them narrow. A node that is running sees its own wall clock jump, and says so in its beats, which settles most
disputes between two clocks. And a leader that wakes from a pause lets calls wait for a peer's beat, where it would
otherwise stamp them up to a fifth of the pause too early.

The scripts are in [`found_here.rs`](../crates/sim/tests/simulation/found_here.rs).
