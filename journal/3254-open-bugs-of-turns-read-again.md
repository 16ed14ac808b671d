# Open bugs of turns, read again

Each argument was checked by someone who did not write it. No code was tried.

| Bug | Verdict |
|---|---|
| A Claude session of which nothing is stored is not listed ([2450](2450-a-listing-passed-over-a-kept-batch.md)). | Only a mark of each deletion can tell it from a deleted one. It would be exact if a deletion came first, and raised unless its mark followed. Deletions would then raise on full disks and at quotas, which is where they are needed, and those of `a6452b6b` leave no mark. |
| A trimmed answer stays behind an unfinished message ([2459](2459-a-queued-turn-kept-a-trimmed-answer.md)). | It can be fixed, by sending the queued message anew at the channel's end. Skips, wakes, failures and cursors all name a turn by its message's position, so each would have to follow that move. |
| The tutorial's check ends no poison message ([2757](2757-what-pools-cannot-promise.md)). | The argument holds. The first death that a busy server's poison has alone is its fourth, and the check needs a run after that. |

Three more had no row among the known issues and no test. Each now has both.

**Steps and A2A callers have no deadline** ([2804](2804-reads-of-turns-outlasted-their-timeout.md)). The guarantees give every call one, and the guides of `a6452b6b` promise that a refusal only delays a step or a task.
A step that raised would fail the turn of any handler which does not expect that, and lose its tool's result. An A2A caller that got an error would send its message again, while the first still runs.

**A broken response drains a server** ([2750](2750-turns-serve-had-its-own-isolation.md)). The server cannot tell it from its handler's death, which may be another turn's doing. Waiting to see whether the others survive is the mechanism that 2750 removed, with three bugs.
The test that it had replaced is back, and is expected to fail.

**The Claude store refuses one kind of fork** ([2472](2472-caveats-of-turns-that-stay.md)). That stood among the assumptions, and is a bug. The argument holds.

**Two arguments of [2512](2512-three-caveats-of-clients-read-again.md).** The loser of a `Promise.race` has no general fix. A change to events inside a character can be refused, if plain reads mark such offsets, so it is unfixed and not unfixable.
