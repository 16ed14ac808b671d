# 4386. Two cuts beside leaps

This is an independent check of [4383](4383-three-faults-of-leaps.md), and mends what that left.

## A message was left out

**The risk that 4383 named was real.** All clocks are set by 2 s, and the leader's two clocks gain as much while it hears nobody. By those clocks its bounds have not moved when they follow the others, so it refuted a true leap.

| Option | Verdict |
|---|---|
| Take the remedy back | Story 444, which is within the guarantees, would read early again. |
| Use it only if no majority was heard to be ahead | A message from before the roll call could still be left out. |
| Have a peer confirm it | Chosen. The heartbeat already had the field. |

Bounds that narrow after a cut now count as a move, until a peer with settled bounds says since when its own have been steady. A leader that drifts is thus never the only witness. An earlier release says nothing, and the period then stays.

**A wrong story.** My first one also failed without 4383, 64 times in 240. It could set the other clocks long after the send, so that the leader's was rightly outvoted. Once it set them in time, none of 160 failed, with this change or without 4383's remedy.

## A read began early

**Cause.** Stories 1342 and 2052 are the same. The first heartbeat after a cut or a pause of 4 s gave a round trip of 1.3 or 2 s, and a leader whose clock was ahead made that a lasting doubt.

**Rule.** A lasting doubt covers what a link can hide. What a cut can hide is found out a moment later, so it is a leap's period, which is in the message's entry too and can be refuted.
A silence counts towards a link's round trip for only a second, so links that become slow are treated as before.

## Result

The first version made stories 885 and 1429 read early. A period began before the time from which it could be refuted, and a peer whose clock was ahead gave no word. Now any peer does whose bounds are not behind the leader's.
With that, no message was left out in 120 stories of a drifting leader, 120 of an absent node, 200 with all clocks set and 120 of streams. None of 2,400 with one wrong clock read early.
