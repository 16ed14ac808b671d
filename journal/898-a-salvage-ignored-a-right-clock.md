# A salvage ignored a right clock

**How it showed.** A tester of [896](896-a-wrong-clock-dated-a-run.md) restored a snapshot for the second time. The restored node's clock was right, and those of the two emptied machines were an hour behind.
A channel's life went back by an hour, in `salvage-ignores-a-right-clock`.

**Cause.** That fix kept a salvage's time within the cluster's bounds, which the two wrong clocks had set. And since [902](902-the-seat-went-to-a-waiting-node.md), the order can go to an emptied node, so undoing that fix was not enough.

**A fix that failed.** The salvage took the latest of its node's wall clock and those of the nodes whose copies it keeps. The next tester set one clock an hour ahead, and lives went back at the following restore,
in `salvage-follows-one-wrong-clock`. A right clock beside two that are behind looks just like a fast clock beside two that are right, so no choice is safe.

**Fix.** A salvage is refused while the wall clock of any node that it hears is over 10 s from its own node's. The refusal names the two nodes. A third tester then corrected two clocks that had been ahead, as the refusal says, and the salvage still took the bounds that they had set (`salvage-keeps-a-corrected-clock`).
So it is also refused while the earliest bound is over 10 s ahead of the wall clock.

**Cost.** The operator must set a wrong clock before a salvage. That takes effect with the next beat, unless most clocks were ahead: then the machines must reboot, which drops their bounds. A lone survivor still has only its own clock.

**Tests.** All three cases failed in every run, and now pass. The simulator has no salvage, so `scripts/test` runs them.
