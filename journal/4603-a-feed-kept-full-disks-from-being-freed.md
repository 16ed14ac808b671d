# 4603. A feed kept full disks and quotas from being freed

**Found by** an independent test. All 21 deletions got `DISK_FULL`, and a subject at its quota could neither trim nor delete.

**Cause.** A removal's event was a plain append.

**Fix.** `Append.removes`, in [4600](4600-a-removal-has-one-point-of-no-return.md).

**Test.** `feed::a_full_disk_takes_a_deletion_and_its_events`, and `test_a_subject_at_its_quota_trims_and_deletes_beside_a_feed`.
