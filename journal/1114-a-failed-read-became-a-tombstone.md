# A learner stored a tombstone because one read of its own message had failed

**How it showed.** A tester found it by reading the fix of [journal 1061](1061-tombstones-for-what-a-learner-had.md), and a test of the store confirmed it.

**Cause.** An import looks each tombstone up in the copy that it replaces, and took `EIO` for the absence of the message. The old copy was then deleted, although the disk might have recovered.

**Fix.** An undamaged learner beside a damaged member refuses the chunk, logs why, and begins the transfer again. A message that fails its checksum is still given up.
Other receivers accept the tombstone as before. It is in other copies already, and a bad sector would otherwise keep a repair from ever ending.

**Cost.** If that sector stays bad, the transfer is repeated until the message is no longer held, or the learner finds the damage in another way or is removed.

**Test.** `a_tombstone_replaces_no_last_copy_that_the_receiver_merely_cannot_read`, with the mutant `tombstone-replaces-an-unread-message`.
