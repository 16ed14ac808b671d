# 662. The reasons of `fail` filled the disks past the share

**How it showed.** One token made a million small channels, which was within its share, and failed each with a reason of 256 bytes. After 8 s the disks were nearly full, and all 516 of a bystander's
sends were refused (`reasons-fill-disks`).

**Cause.** The share counted only calls that make a record. A reason is larger than the rest of its record.

**Fix.** Reasons count with a subject's records. Beyond that share the leader logs the `fail` without its reason. To refuse it would have kept the subject from consuming. No send of the bystander fails now.

**Test.** `shares::the_reasons_of_fails_are_kept_only_within_the_subjects_share`, with the mutant `bounds-reasons-have-no-share`.

**Cost.** On short disks, `inspect` shows no reason for such a subject's failures. No format has changed.
