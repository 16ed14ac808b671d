# One node's restart ended its clock's quarantine

**How it showed.** A tester of time paused all nodes for 4 s, while all wall clocks leapt by 560 ms. All were rightly put in quarantine. One node was then restarted, or paused for 3 s,
and messages got times 0.56 s ahead, in 8 of 8 runs at 16a9793a. Only leaps of up to 100 ms over the limit of [994](994-a-leap-within-widened-bounds.md) did that.

**Cause.** The returning node widens its bounds by an eighth of its absence, and its peers' bounds cut them back only to within `JUMP` of theirs. Its clock fits those, leaves its quarantine, and has the only vote.

**Fix.** While no sound clock has a vote, a quarantined clock must also fit the bounds as they would be if the node had coasted through its absence (`Clock::is_outside_coasted_bounds`).
That applies only if the wall clock has kept pace with the monotonic clock, to within `JUMP`. So a clock that was corrected meanwhile is believed as before. No state or format is new.

**Cost.** If right clocks are all in quarantine, a restart or a pause no longer ends that by chance. They wait out the ten minutes, as they would if the node had kept running.

**Limits.** From reading, the old rule still applies to a node whose two clocks have parted by over 100 ms during its absence, and to one that had not yet saved its quarantine.
The guarantees allow an eighth of the time since its bounds were saved.

**Tests.** In `leaps`, `a_quarantine_outlasts_the_restart_of_one_node` has the mutant `clock-restart-ends-a-quarantine`. `a_quarantine_outlasts_the_pause_of_one_node` fails without the fix too.
The case `a-restart-ends-a-quarantine` passes, and so do 200 fresh seeds each from 9350000, 23350000 and 24350000.
