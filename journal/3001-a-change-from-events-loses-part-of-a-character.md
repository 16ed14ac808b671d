# A change from events to plain reads loses part of a character

**Found by** a second reading of [2512](2512-three-caveats-of-clients-read-again.md), and then shown on a real node. It is open.

**Cause.** An event holds back the first bytes of an unfinished character, and its offset lies after their message. A plain read from there starts with the next message. So one offset means different bytes in the two kinds of read, and a change in either direction is wrong.

**No fix was built.** The second reader holds that both directions can be fixed with a mark on such offsets: a plain read would put the held bytes first, and events would refuse a plain read's marked offset.
A stock client always changes from a plain read to events, so that refusal would end its stream in two of three tries on Chinese text that is cut by bytes, where it now shows one stray U+FFFD.
The mark alone would mend the rarer direction, but a reader's offset would then differ from the writer's for the same position, and every parser of offsets would have to know it.

**Test.** `a-change-to-events-repeats-part-of-a-character` tries both directions, and is expected to fail.
