# 4000. Reads since a time, checked

**Problem.** [3990](3990-why-a-read-began-early.md) left a fix that nobody else had tried to break. A mistake in it would leave messages out.

`reads_since.rs` draws stories for 3 or 5 nodes, with round trips of up to 1.8 s that change, kills, reboots, pauses, cuts and splits. In one kind a single clock goes wrong.
In the other all clocks are set forward, by 0.7 s to 5 minutes, and are right from then on. Every confirmed message is then looked for by reads just before and after it.

| Of 240 stories of each kind | A read begins early | A message is left out |
|---|---|---|
| Before | 30 | 19 |
| The diff of 3990, without its rule for a leader whose clock is ahead | 9 | 20 |
| The whole diff | 0 | 19, of which one is new |

So the diff mends what it was for. It opened two ways to leave a message out, and the stories found two older ones.

| Story | Cause | Remedy |
|---|---|---|
| 220, new | A clock counts as within its bounds up to 250 ms outside them. The period that stays was only as wide as the doubt. | `hidden_lag` adds that. |
| 265 and 337, new | A peer's bounds can be wider than the leader's, and hide a leap that the leader's own clock shows. | The period covers the leader's own lag, up to the longest round trip. |
| 51 and 14 more, older | A message that was dated between the setting of the clocks and the news of it had no period. It was left out by the whole leap, on fast links too. | A leap begins when the words that tell of it say, and not when they arrive. It is always logged. |
| 95 and 289, older | A peer measures its leap against its own wide bounds, and so tells too little. | As for 265 |

**Wrong guesses.** Beginning every leap 5 s early was the simplest remedy. But a false leap then gave older messages to reads, and three drawn seeds failed. With 250 ms one still did.
The leader knows the moment of its own clock's jump, so the margin is now two ticks at most, and none if all clocks jump together.

**Still open.** In story 24 the clocks are set by 700 ms over round trips of 796 ms, and a message is left out of a read since 700 ms before it. That is older too, and is not traced.
Giving every message the hidden lag as a period did not mend it.
Of 420 more stories with all clocks set, 206, 293, 299 and 445 leave out the first message after the step. 206 failed before too, and sends it 5 ms after a step of 700 ms.

The commands and their effects are unchanged, so a replica of format 8's first build applies them alike. Nothing was run on real processes.
In all four a split or a power cut follows the send at once, and in 299 the step is 5 minutes. Letting the leader's own jump date the leap up to 500 ms back mended none of them, and was dropped.
Not tried: a period that is logged with each message while the leader's clock is ahead and no majority has answered. Beside one wrong clock, reads would then begin early until the roll call.
