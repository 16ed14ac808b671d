# A stopped turn that is parked a second time stays parked

**How it showed.** A tester of turns parked a running turn, stopped it, and parked its channel again before a server had recorded the turn's end. Every later stop took 4 s and failed with `SUSPENDED_BY_OPERATOR`,
until an operator resumed the channel. Nothing was lost. It showed at 16a9793a and at fd3bc179, in Python. TypeScript was not tried.
The case parks with `attach` and `fail`. With servers alone it would take a crash loop between a borrow and the `end` record, which nobody has shown.

**Cause.** A holder can end a parking only by a commit. The first stop has committed the turn's message, and `_try_to_resume` commits nothing beyond the current turn's message.

**Why it is open.** No fix was built. A stop could also commit the next record, but that would pass for a skip if it is a queued turn's message. If it is the last record, nothing would be left unread to bring a server for the turn's end.
So that covers only some cases, and a mistake in it drops a turn, where the bug only delays one. Changes to this code have caused new bugs before ([1141](1141-settling-took-a-stops-room.md)).

**Test.** `a-stopped-turn-is-parked-again` is expected to fail. `PARKINGS=1` is its control.
