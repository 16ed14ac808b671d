# A lost manifest still has a date

**How it showed.** An independent test of backups found both sides (2152). Behind a damaged manifest, an outdated backup passed for the newest and undid an erasure. An unreadable one stopped every command on an archive of format 6.
Reading the code showed that today's build also took older folders behind a damaged manifest.

**Cause.** Only the manifest before a backup was asked whether that backup is outdated.

**Fix.** The lost backup's name has its date. The next one is later if it was taken online, has an entry from after that second, or has that date as its cluster's last backup, and no plan had replaced its cluster by then.
Otherwise a new backup is refused, and one of format 6 is listed as outdated, so that its restore needs the lost manifest.

**Limit.** The date does not show nodes that have missed a salvage and run on. They pass if every backup since the salvage has lost its manifest.

**Tests.** In `stored_archives::`, `an_outdated_backup_does_not_pass_for_the_newest_if_the_erasure_before_it_is_damaged` and `an_unreadable_manifest_of_format_6_stops_no_command_on_later_backups`. Also `lineages::older_folders_do_not_become_the_newest_backup_behind_a_damaged_manifest`.
