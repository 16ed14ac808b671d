# A short cut parked a healthy turn

**How it showed.** The tester of [751](751-a-parking-that-ended-by-itself.md) found it. In `short-cut-parks-a-turn`, cuts of 2 to 3 s during a last attempt parked 28 of 150 turns for good.

**Cause.** The cut ended in time for the probe to be acknowledged, while TCP was still waiting to send the lost `extend` again. That looked like a freeze.

**Fix.** A worker that keeps its loans alive is first probed just after its `extend` was due. If a probe's answer takes 400 ms or more, a freeze is certain only once the machine has been reachable again for as long as it may have been cut off, which bounds TCP's wait.
At first that was asked after every first answer. With a deadline of 1 s it left only 100 ms to spare, and TypeScript's test "a message that blocks its server for a while is parked" failed on a busy machine.

**Test.** `a_short_cut_parks_nothing_although_the_lost_extend_is_sent_again_only_much_later`, with the mutant `freeze-short-cut-is-certain`.

That tester also found that the checker accepted any back-off in place of a parking. It now requires one that ends 10 minutes after a possible death.

**Cost.** One more probe. Over round trips of 400 ms or more, a freeze counts as doubtful, so its message is shown as parked 10 minutes late.
