# A pinned log

**How it showed.** In seeds 7400931, 21200298, 21201594, 21601071 and 21700322 a simulated node ran out of room.

**The cause.** Recovery needs the log from the first entry that is not applied, so a checkpoint writes a stuck replica's entries again. Nothing kept room for that. With several
stuck replicas, those that fitted were written although another still kept the log, which used up the rest. From then on even notes and heartbeats were never reclaimed.

**The fix.** A stuck replica's entries count as used room. They may use nearly all that is free, and are written only if those of all stuck replicas fit. If they do not,
the largest replica is discarded, under the same condition as any outdated copy: both other voters have more than it has. The fix of [345](345-room-is-counted-when-it-is-promised.md) keeps calls from taking the rest.

**The tests** are the two about stuck replicas in `broker::room::tests`. The seeds pass, but take other courses now.

**What it cost.** A replica may be discarded where it would have caught up later. If its entries do not fit and the other two do not both have them, the log stays pinned, and
grows by the node's notes until they do. Writing the entries again a few at a time would remove that, but recovery could not tell them from a new leader's.
