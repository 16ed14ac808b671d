# Breaking the rule of most members' clocks

This is a second look at [3420](3420-a-time-has-come-when-most-clocks-have-reached-it.md) and [3421](3421-a-gap-destroys-nothing.md).

**Seed 1000129 was the judge's fault.** A sixth node had joined and never started, and two others were down. Three of six clocks are no majority, so a read since a time rightly began early.
The judge counted only members that have a machine, and saw three of five. It now counts all. The excuse for a leap that counts again had been a guess at this seed, and is gone.

**The read that left out a minority's message was already fixed.** Its test had last been run with the build from before the fix.

| Tried | Result |
|---|---|
| Folders of formats 5, 6 and 7 | All messages were there. On another boot, `active_at` had moved by the gap, which the tests of stored data would have refused. |
| `backup prune --keep-within` on a machine with a fast clock | By the code, it removed all but the newest backup. It now counts back from that one. |
| A restore under fast clocks | By the code, read channels expire in the restored cluster. The backup stays. |
| An ordinary reboot of a quiet shard | By the code, the gap begins up to an hour early, so an `expires_at` comes late by that too. |

`active_at` stays moved. The sweep of turns' outputs deletes by it, so the true date would let a fast boot destroy those. A true date beside it would need a field in every record.

A fix for the last two rows is drafted, and has not been run: a restored shard logs a `Gap` before its first session, and a reboot's gap begins at the leader's saved bounds if those know of no other gap, leap or wrong clock.

**The changed tests.** No excuse allows anything to end early.

| Change | Verdict |
|---|---|
| Spans are checked from the entry's time plus its doubt | Right. That is what a `ttl` counts from. |
| Late times of day, and reads that begin early, without a majority of right clocks | Right, once all members are counted. It is wider than the rule, since a node with one cut link counts as absent. |
| Late ends after a blackout | Allowed, and wider than the rule: a lifetime starts afresh at the healing. The exact model checks what is left of it. |
| The two tests of one slow clock | As strict, under the new rule. |
| `active_at` of stored folders | It may move ahead, but not beyond the present, and by one span in each shard. |
