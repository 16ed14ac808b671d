# A leap took the votes away that could outvote a drifting clock

**How it showed.** [540](540-a-drifting-clock-during-a-leap.md) left three cases in which a clock that drifted during a leap ended suspensions early: only the other clocks had leapt, the third node
was down, or links were slow.

**Cause.** A clock in quarantine had no vote. So during a leap the time was kept by one clock, or by rules for coasting that were weaker than the median.

**Fix.** A node in quarantine votes with its *reckoning*, which is its wall clock without the jumps. The usual rules then apply: the median, the
[third witness](551-a-third-witness-between-two-clocks.md), and bounds that take in both of two clocks. [180](180-quarantine-for-clocks-that-leap.md) had rejected this, because the size of a jump during a pause
is not known. So a reckoning is a range, and has no vote if it is wider than 350 ms. Nor has that of a clock which was outvoted for drifting. With no votes at all, nodes coast.

A suspended virtual machine sees a jump that was no leap, and its reckoning is then behind. A running node ignores a reckoning that is far outside its bounds, since drift opens a gap
gradually. The suspended one corrects its own when a sound peer confirms the jump.

A reckoning stays narrow while its node is cut off, so a small leap is exposed then too. The guarantees had excepted that since [330](330-a-drifting-clock.md), and no longer do.

**What went wrong on the way.** Reckonings first lost their vote at the same 250 ms at which a tie begins, so a node could drop its peer's vote just before the tie, and follow itself.
And a clock that gained 30% reached the time of a small leap within the 3 s that were first allowed for confirming a jump. It is now half a second.

**Tests.** In `drift::`, `a_clock_that_drifts_while_only_the_others_have_leapt_changes_nothing`, `a_clock_that_drifts_during_a_leap_...` and `suspended_machines_catch_up_...`, and
`leaps::a_small_leap_changes_nothing_although_every_node_has_long_been_cut_off`. The mutants are `clock-leap-takes-the-vote-away`, `clock-standstill-unnoticed` and `clock-small-leap-followed-after-a-cut`.

**A sibling.** If every node is down or paused across the jump itself, no reckoning is precise. Nodes then intersected their wide bounds, so a clock that drifted pushed everybody to one edge, and the
log ran ahead. Coasting bounds are now tightened only by narrower ones, and are stretched to the median of the peers' bounds. The test is
`nothing_ends_early_although_a_clock_drifts_after_all_have_leapt_during_an_outage`, with the mutant `clock-wide-bounds-follow-a-drift`.

**Cost.** A field in the beats of a node in quarantine, and one in the saved clock.
