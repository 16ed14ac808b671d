# 3461. Garbage waits for 30 days

## Problem

A clone of a running machine, whose original was killed at once, deleted a channel and pruned the original's only copy of it. The case `a-live-clone-prunes-its-killed-original` showed that.

## No rule closes it

Take two histories. In one, a machine is migrated live and its source is destroyed. In the other it is cloned with its memory, and the original is killed, to return after a time T.
Until T, the running machine, its disk and the bucket are the same in both, so a prune does the same in both. If it ever deletes garbage in the first, say at time t, it deletes the original's pack in the second for any T above t.
So a rule can choose t, or never delete without an operator's word. The second would end pruning from a timer, and an operator who always gives the word protects nothing.

## Options

None was measured, since a prune is on no message's path.

| Option | Verdict |
|---|---|
| Wait by the log's time, or by the command's clock | One fast clock ends the wait. |
| One list for each prune | Few requests. But a pack that is needed again, as after the operator has chosen the other copy, must be struck from a list without changing that list's date. |
| **One empty object for each listed pack** | Its date is the pack's own, and removing it starts the wait anew. It costs three requests for each pack. |

The present is the date of an object that the prune has just written. The newest date in the folder would do until one object got a date in the future, so only a dry run uses that.
`--abandon-other-copies` does not shorten the wait, since it may be given on the wrong copy.

An original that runs at any time in the 30 days finds the clone's mark, and writes `copied`. `a-live-clone-prunes-before-its-original-returns` shows that. One that stays down for longer still loses, and the old case now shows this.

## Guards

A prune waited until each node had checked its mark for 10 s, so that a running original could notice it. The 30 days do that now, and one check is enough.
The other guards stay. Each refuses a copy for good, and without it an original that is kept stopped for a month, as before an upgrade, would lose its packs.

Format 6 made no claims, so a copy of such folders on the same machine showed in no way. A folder of the bucket without claims now needs the operator's word once, unless a restore has made it.

## Cost

Garbage stays for 30 days longer: a third more storage with a `history` of 90 days. It is unreadable meanwhile, since erasure destroys keys.
