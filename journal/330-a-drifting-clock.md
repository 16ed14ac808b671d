# One drifting clock ended suspensions early

**How it showed.** In `drifting-clock`, one wall clock gains 8% while its node is cut off for 50 s. After its return, suspensions and idle channels
ended up to 3.4 s early. A clock that loses time did the same to `history` and `abandon_after`.

**Cause.** The [bounds](070-two-bounds-on-the-time.md) assumed that a wall clock goes wrong only by jumping. A node that heard nobody followed its own
clock, or [coasted](180-quarantine-for-clocks-that-leap.md) at its rate. The earliest bound never went back, so the node brought that time home and logged it.

**Fix.** Each way in which one node's clocks could decide alone is closed.

- A node that hears no peer leaves its bounds to widen. It coasts only while every clock that it hears is known to be wrong.
- Of two clocks that disagree, one wins only if the other has jumped or been outvoted. Otherwise the bounds take in both, and a leader
  hands over to a node that hears more clocks.
- If at least half of the votes are sound clocks outside the bounds, the bounds give way, since the monotonic clock may be the wrong one.
- A leader stamps entries with a time that a vote has confirmed within the last second, and no longer carries that forward by its monotonic clock.
- A starting node takes a peer's bounds as final only if they have just been confirmed.

**Tests.** [`drift.rs`](../crates/sim/tests/simulation/drift.rs), with the seeds from 16,000,000 on, and `a_node_that_hears_no_peer_does_not_follow_its_own_clock`.

**Cost.** A node that has been cut off can expose only a leap of more than an eighth of that time, as after a pause. No format changed.

**What is left.** If a clock begins to drift while only two nodes are up, nothing says which of the two is right. The log takes the lower time, so no suspension
ends early. But if the lower clock was the wrong one, the log catches up when a third node returns, and an `idle`, `history`, lease or back-off that began meanwhile ends
early by as much as the log was then behind. To prevent that, entries would have to carry both bounds, or sends would have to stop. They [now do](550-spans-counted-from-a-time-that-lagged.md) carry both.
