# Releases did not see each other's backups

**Found by** independent tests: `an-undone-upgrade-s-backup-passes-for-the-newest` and `the-earlier-program-restores-past-later-backups`.

**Cause.** Formats 6 and 7 pass over names with a fourth part, and later ones went by numbers alone.

**Fix.** A backup is outdated if an earlier release's backup of the same cluster has a later time in its logs. In an archive that has such a release's backups, two kinds of file are left for it:

- Each backup leaves a folder with three parts and no manifest. The earlier release then restores nothing as the newest, and numbers its next backup higher.
- An erasure, or a backup of format 9, leaves the plan of a copy of nothing, whose format all of its commands refuse.

A manifest under a name of three parts was the first idea. But `38686322` would list it as a damaged backup, or take it for another cluster's and call all later ones outdated.
Leaving the plan at every backup would end the backups of a cluster that goes back, as the changelog allows.

**Cost.** Before an erasure, `34fe1255` still restores, verifies and prunes its own backups when it is told to. After one, a cluster that goes back needs a new archive.

**Tests.** `the_backups_of_an_upgrade_that_was_undone_are_outdated` and `a_later_backup_leaves_what_an_earlier_release_sees_and_an_erasure_what_it_refuses`.
