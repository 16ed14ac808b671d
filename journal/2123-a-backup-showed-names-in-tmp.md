# A backup of folders showed channels' names in `$TMPDIR`

**How it showed.** An independent test of backups found it, with the case `a-backup-of-folders-shows-names-in-tmp`. Every user could read them, and Ctrl-C left them there.

**Cause.** The folder had the default mode, and no signal removed it.

**Fix.** It has the mode 0700, and is removed before SIGINT, SIGTERM or a terminal's SIGHUP takes effect.

**Cost.** None.

**Test.** `restores::a_backup_of_folders_hides_its_temporary_files_and_removes_them_when_it_is_interrupted`.
