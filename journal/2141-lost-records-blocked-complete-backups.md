# A later backup's lost records blocked backups that were called complete

**How it showed.** An independent test of the fixes of backups found it for one bad bit, which 2134 mended. A whole lost file still had `list` say `complete` of backups whose restores were refused.

**Cause.** The list looked only at later manifests, and a restore needs their records too.

**Fix.** `list` reads the records of each damaged backup that a restore would go by, and says `blocked` if it can't. A `verify` that meets such records marks their backup as damaged. The next backup ends the blockage.
Going on without those records was rejected, since it would bring back deleted channels without a word.

**Cost.** While the newest backup of a branch is damaged, `list` reads its records.

**Test.** `damaged_archives::no_backup_is_called_complete_while_it_needs_a_later_one_s_lost_records`.
