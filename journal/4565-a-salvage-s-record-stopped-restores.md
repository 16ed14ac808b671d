# A salvage's record stopped restores

**Found by** independent tests: `a-salvage-without-the-key-stops-every-restore` and `an-abandoned-salvage-blocks-every-later-restore`.

**Causes.** A salvage wrote its record without reading a manifest, so nothing checked the key. Every plan read all records, and `verify` read none. Only a backup of a later epoch made up for an unfinished record.

**Fix.** A salvage reads the manifests first. A record with another key counts as a damaged one, for which the next backup makes up, and `verify` reads the records.
An online backup that has heard every member in the same epoch closes a record that was there before it began. Comparing versions would not do, since the survivors of a cut may be behind an earlier backup.

**Cost.** A salvage needs the key, and a backup lists one more folder.

**Tests.** `a_salvage_proves_the_archive_s_key_and_a_record_without_it_stops_no_restore` and `a_backup_that_hears_every_member_settles_a_salvage_that_was_never_ordered`.
