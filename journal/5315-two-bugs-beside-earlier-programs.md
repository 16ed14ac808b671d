# 5315. Two bugs beside programs of 38686322

**Found by** an independent test ([4633](4633-earlier-programs-beside-the-new-removals.md)).

## Its erasure deleted tombstones: fixed

**Cause.** That `cluster erase` deletes every index that lists nothing which exists, and a tombstone is named as an index is.

**Fix.** A tombstone's record now lists the tombstone itself. Another name would have done too, but the index's name also hides it in the console and keeps it from readers.

**Tests.** The case `an-earlier-erase-deletes-a-standby-s-tombstones` runs that program. `test_a_tombstone_outlasts_an_earlier_release_s_erasure` deleted by the name alone, and now runs the compaction that both releases share.

## Its server drops a dead remover's work: only that server could fix it

The remover may write no event before its point of no return, since the removal can still be refused. If it dies just after that point, the event must come from a program that is alive and reads the conversation.
A sink may read only the feed, and no shard writes to another. That leaves the server, and one of `38686322` has no code for it.

The broker could refuse that server's commit, to keep the work for a later one. It would then fail its loan again and again, and a trimmed conversation's turns would wait for the upgrade. That refuses what works today, to save an event that takes a death within milliseconds.
