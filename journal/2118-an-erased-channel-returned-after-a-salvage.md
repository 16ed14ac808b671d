# An erased channel returned after a salvage

**How it showed.** An independent test of backups found it, with the case `erased-channel-returns-after-a-salvage`. The salvage had lost nothing.

**Cause.** A salvaged shard said nothing about any earlier channel.

**Fix.** It speaks for all of a backup whose last entry it has, and otherwise up to the highest life that it is shown to have kept (2104).

**Cost.** None.

**Test.** `lineages::after_a_salvage_a_restore_has_what_was_lost_and_not_what_was_erased`.
