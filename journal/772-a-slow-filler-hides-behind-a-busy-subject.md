# 772. A slow filler hides behind a busy subject

**How it shows.** By reading, when [600](600-one-subject-filled-the-disks.md) was fixed. One subject writes 1 MiB a second, all of which is reclaimed. Another keeps 32 KiB a second, and fills the disk in three days.
The first is refused before the second.

**Cause.** A node knows what each subject wrote and how much room the disk lost, but not whose data stayed. Each subject is charged the smaller of the two, so the busy one is charged for all that the filler keeps.

| What was considered | Why not |
|---|---|
| Counting over days instead of an hour | The busy subject's count grows just as the filler's does. |
| Dividing the loss in proportion to what each wrote | The busy subject then gets nearly all of it. |
| Refusing each subject in turn, to see whether the disk stops filling | It refuses the honest one on purpose, and the filler can pause at the same time. |
| Storing the subject with each message, and crediting it when that is reclaimed | It would be exact, but it is a quota system and a new format. |

**Test.** `a_subject_that_fills_the_disk_over_days_is_refused_before_a_busy_honest_one` in `writers.rs` is expected to fail.

**The same cause, more quickly.** The tester of [771](771-a-fast-subject-was-refused.md) had an operator nearly fill the disks within a minute. All that a fast subject wrote in that minute then counted
against it, although it was deleted, and up to 18% of its posts were refused. `a_busy_subject_is_not_charged_for_an_import_by_somebody_else` is expected to fail.

**Fixed** by [1721](1721-quotas.md), which counts what is stored. Both tests now pass, in `ledger/tests.rs`.
