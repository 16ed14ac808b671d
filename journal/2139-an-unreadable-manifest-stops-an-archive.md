# One unreadable manifest stopped an archive

**How it showed.** An independent test of the fixes of backups found it, with the case `one-unreadable-old-manifest-stops-all-backups`. Backups, checks and restores all ended with 1, and named the file.

**Cause.** Every command reads all manifests, and only damage was passed over.

**Fix.** A command needs only the backup that it works on, and those after it. So a manifest that can't be read is listed as `unreadable` if a later one can, and fails just the commands that begin at or before it.
It does not count as damage, since the error may pass: a prune would then have removed files that it shares, and two nodes of a restore could select differently. An erasure names it.

**Cost.** It caused 2152.

**Test.** `damaged_archives::an_unreadable_old_manifest_stops_only_what_needs_it`.
