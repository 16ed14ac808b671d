# A salvage ignored a right clock

**How it showed.** A tester of [896](896-a-wrong-clock-dated-a-run.md) restored a snapshot for the second time. The restored node's clock was right, and those of the two emptied machines were an hour behind.
A channel's life went back by an hour, in `salvage-ignores-a-right-clock`.

**Cause.** That fix kept a salvage's time within the cluster's bounds, which the two wrong clocks had set. And since [902](902-the-seat-went-to-a-waiting-node.md), the order can go to an emptied node, so undoing that fix was not enough.

**Fix.** A salvage takes the latest of its node's wall clock, its earliest bound, and the wall clocks of the nodes whose copies it keeps. Refusing it while they disagree was the other option, but a lone survivor may have nobody to settle that with.

**Cost.** As before, a salvage under a clock that is ahead gives lives that a later restore can fall below. The guide says to check the clocks first.

**Test.** The case failed in four of four runs, and now passes. The simulator has no salvage, so `scripts/test` runs the case.
