# An unreadable manifest made an outdated backup the newest

**How it showed.** An independent test of the fix of 2139, which had caused it, found it with the case `an_unreadable_manifest_makes_an_outdated_backup_the_newest`. A restore lacked messages and had an erased channel, and a prune removed the only good backup.

**Cause.** That fix assumed that no command needs a backup before its own. In format 6, only those show that a backup is outdated.

**Fix.** An unreadable manifest is passed over only before a backup with a lineage, and no backup of format 6 is used meanwhile.

**What is left.** A manifest that is damaged for good hides the same, as it always has. To refuse every later backup of format 6 would let one bad bit end all restores.

**Cost.** In an archive that has only backups of format 6, one unreadable manifest still stops every command, which names it. The case `an_unreadable_manifest_of_format_6_stops_all_backups` shows that. To let a backup go on there, it must first be sure that it is not older than the unreadable one.

**Test.** `stored_archives::an_outdated_backup_does_not_pass_for_the_newest_while_those_before_it_are_unreadable`.

**Since then.** [2703](2703-a-lost-manifest-still-has-a-date.md) has the fix.
