# Three faults of an archive's storage and clock

**Found by** independent tests: `a-bad-sector-in-an-archive-stops-every-restore`, `a-bucket-s-hiccup-in-an-erase-blocks-every-earlier-backup` and `one-fast-clock-prunes-every-young-backup`.

**The sector.** Only a missing or short file counted as damage, and `EIO` as an outage. Such a read is now repeated blob by blob, and costs only the blobs that fail. It is damage in a plan, a record or a cold pack's copy too, of which the last is lost whole. A manifest stays `unreadable`.
The test is `a_sector_that_cannot_be_read_is_damage_to_the_extents_that_it_touches`.

**The outage.** Only an archive that has answered once is patient, and an erasure opened its archive anew between its backup and its record. It now opens it once.
The test is `an_error_of_the_archive_just_after_an_erasure_s_backup_is_outlasted`.

**The clock.** A backup of folders is dated by the command's machine, and `--keep-within` counted back from that date. It now counts back from that backup's last entry.
So repeated backups of a cluster that stays stopped do not age each other. The test is `one_wrong_clock_neither_keeps_old_backups_nor_removes_young_ones`.
