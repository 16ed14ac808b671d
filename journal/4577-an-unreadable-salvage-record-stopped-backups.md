# An unreadable record of a salvage stopped backups

**Found by** an independent test, `an-unreadable-salvage-record-stops-every-backup`.

**Cause.** To settle an abandoned salvage ([4565](4565-a-salvage-s-record-stopped-restores.md)), every online backup read all records, and failed with any of them.

**Fix.** A backup reads only the last record of its own cluster and epoch, and no error of that fails it. A salvage needs only the records' names. A plan and `verify` still fail, since a restore needs every record's number.

**Test.** `a_salvage_s_record_that_cannot_be_read_stops_no_backup`.
