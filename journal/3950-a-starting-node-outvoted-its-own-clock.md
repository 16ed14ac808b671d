# A starting node outvoted its own clock

**How it showed.** The test of [554](554-a-runaway-time-passed-on.md) passed with its one seed, and failed with 3 of 16 others ([3741](3741-a-dead-node-draws-no-relays.md)).
C is down, both of A's clocks drift for 20 s, and B restarts. The log then took A's time, and kept it after C's return. Two of three wall clocks were right, so that broke the guarantees.
It needed no impossible clock: a drift of 8% put the log 1.6 s ahead. In all, 8 of 64 runs failed, with drifts from -30% to 100%.

A trace of the two nodes' votes showed two causes. Both are older than the gaps of [3700](3700-what-a-gap-still-destroyed.md), which only changed the seeds' course.

## A millisecond outside the dispute

A hears B first, and widens its bounds to end at the two clocks. B starts from those bounds, and rounding puts its clock a millisecond outside them.
Its first vote waits for the roll call, and so has no peer. Without a sound vote, wide bounds have no margin, so B put its own right clock in quarantine. A then had the only vote.

A node in a dispute already keeps its margin, for just this reason. B did not know that it had copied one. Now bounds that are checked and over half a second wide bring the dispute with them.

## Bounds that overlap

A counted a starting peer's clock only if the two nodes' bounds contradicted each other. But both widen by an eighth of the time alone, so they overlap up to a drift of about 30%.
After a longer absence B's take in any drift. A then dropped B's vote, and narrowed its bounds to its own clock.

| A starting peer's clock counts | With the first fix |
|---|---|
| If its bounds contradict this node's, as before | Out by 4 s at 20% |
| If they contradict this node's bounds or its wall clock. **This was the first guess at the whole cause.** | Out by 6 s once B has been down for 200 s |
| **If it fits its own bounds** | No failure in the tests' 68 runs, nor in 240 more with restarts, slow links, pauses and cuts |

The last rule without the first fix still fails at 8%. Its risk is a clock that was set wrong, within its bounds, while its node was down. That is now a tie for a moment, until
the node sees that its wall clock has left the line of its monotonic one. A new test requires that the log's time stays right meanwhile.

## Still open

[3952](3952-a-wrong-clock-had-served-no-quarantine.md) and [3953](3953-a-reboot-beside-runaway-clocks.md) take these up.

A B that has rebooted has no bounds. If A's clocks have run away by more than its bounds allow, both nodes see just what they would if B had booted with a wrong clock, which is far more common.
Taking in both clocks would never be early, but one node that boots with a wrong clock beside an absent one would then delay everything by its error. So it is a known issue.

Of 400 new seeds with drifts and leaps, one failed: in 23395084, at 56320005 with these fixes, a shard logged a lasting leap where none had lasted. It has not been traced, and these fixes are not ruled out as its cause.
An earlier build passed 300 seeds of that family, but takes another course in each. One guess is that `follows_leap` takes a peer's `Wrong` for a quarantine that has been served, though a clock that has jumped within wide bounds says the same.

**Tests.** `a_node_that_restarts_does_not_take_its_time_from_one_whose_two_clocks_have_run_away` now has 56 runs, with the mutant `clock-starting-node-outvotes-itself`.
`a_node_that_was_long_down_does_not_take_its_time_from_one_whose_two_clocks_have_run_away` has `clock-starting-peer-is-no-witness`.
