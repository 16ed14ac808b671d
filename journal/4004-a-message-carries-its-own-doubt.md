# 4004. A message carries its own doubt

**Problem.** [4000](4000-reads-since-a-time-checked.md) left five stories in which a read since a time leaves a message out after all clocks were set. A sweep to story 800 found a sixth.
Printing each message's doubt and lag, and each refutation, showed three causes.

| Stories | Cause | Remedy |
|---|---|---|
| 206, 293, 299, 445 | The leader's clock had leapt, and its peers had not yet said that theirs had too. The period would have been logged later, but a power cut or a split ended that leader first. | Until the roll call, the message's own entry has a period as wide as the leader's lag. |
| 24 | The bounds made up a leap of 700 ms in several steps, none of which was half of it. So the clocks seemed to have come back, and the periods were dropped. | Steps are measured from the lowest bound of the leap. |
| 540 | The peers' wide bounds hid their leaps, and the period for that was logged only together with a refutation. | A message's doubt covers its leader's lag, up to the longest round trip. |

The rule behind the first and the third is that **what a read needs is in the message's own entry.** Nothing may depend on its leader living to say more.

**Cost.** If only the leader's clock has leapt, a read may also give the messages of that half second, until the roll call refutes their period. That needs a wrong clock, and ends by itself. A message that is left out stays so.

**Result.** Of stories 0 to 1,199, none leaves a message out. The 110 other simulations of clocks pass unchanged, among them the stories with one wrong clock.
The first remedy alone mended its four stories. The other two were applied together.

**Still open.** In story 824 no read succeeds, with these changes and without. Two of its five nodes have round trips of 1.8 s. It is an expected failure, and is not traced.
