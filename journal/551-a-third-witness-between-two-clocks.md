# A drifting wall clock counted as much as a steady one

**How it showed.** While the third node was down, a wall clock that gained made suspensions late ([439](439-a-late-suspension-between-two-clocks.md), seed 16000029), and one that lost held the log back.

**Cause.** Two wall clocks that disagreed, and had not jumped, were a tie. But two nodes have four clocks, and three of them agreed.

**The options.** To believe the node whose wall clock runs at the rate of its monotonic clock is wrong: monotonic clocks may be out by a tenth, so a wall clock
that is out by as much would look right. What a sound node never does is *change* the ratio of its two clocks.

**Fix.** Each node fits a line to its wall clock against its monotonic clock ([`pace.rs`](../crates/core/src/host/clock/drift_line.rs)). In a tie, it gives way if its wall clock has crept
more than 150 ms off that line and would agree with the peer's without that creep. It also gives way if the slope is over an eighth. A node can only accuse itself, so the
drifting one cannot talk a sound one round. The slope is saved with the bounds, and so outlasts a restart. Where the line shows nothing, the bounds take in both clocks as before.

**Tests.** `drift::a_clock_that_drifts_while_the_third_node_is_down_changes_nothing` and its siblings run with monotonic clocks that are right, 8% fast and 8% slow. The mutants are
`clock-creep-breaks-no-tie` and `clock-rate-forgotten-at-restart`. Seed 16000029 is no longer exempt. `a_sound_node_never_yields_to_a_peer_that_drifts` tests the other direction.

**Cost.** One field in the saved clock. If one node's monotonic clock changes its rate just as both clocks of the other begin to drift the same way, the wrong one wins. That takes two faulty nodes.
