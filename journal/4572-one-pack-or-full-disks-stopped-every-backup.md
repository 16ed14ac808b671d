# One pack or full disks stopped every backup

**Found by** independent tests: `one-failing-pack-stops-every-backup` and `full-disks-stop-every-backup`.

**The pack.** A backup went on without a cold pack that was missing, but not without one for which the bucket answers an error. If the bucket still answers a listing, such a pack is now left out after the usual 30 s.
The backup is `incomplete` and gives the error, and the next one tries again. An outage of the whole bucket still fails the backup, since each pack would take as long. The test is `one_file_s_failure_is_told_from_the_whole_storage_s`.

**The disks.** A nearly full disk gave up a backup's checkpoint at once. But reclaiming ignores that checkpoint then anyway, so it keeps only tables that the index has replaced.
It is now given up only when those take more than a sixteenth of the reserve. The test is `a_nearly_full_disk_keeps_a_backup_s_checkpoint_that_takes_no_room`.
