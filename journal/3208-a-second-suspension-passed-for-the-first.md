# A second suspension passed for the first

**How it showed.** An independent test of the fix of [2701](2701-backups-date-suspensions.md) found it, with `a-second-suspension-passes-for-the-first`. A channel was suspended for ever in two backups, and resumed in between. A salvage lost the second suspension, the channel expired, and a restore of the second backup left it out.

**Cause.** Equal ends were taken for one unbroken suspension. That holds only for a duration, whose end shows when it began.

**Fix.** Only such a suspension gets the date of the backup before.

**Open.** For the other kinds the bug of 2156 is back: a deleted channel can return, and `cluster erase` names the backup. That is the lesser harm. Only a date in the channel's record could tell the two histories apart.

**Tests.** `lineages::a_second_suspension_with_the_same_end_does_not_pass_for_the_first`. `an_old_suspension_for_ever_brings_no_deleted_channel_back` is expected to fail.

**What failed.** The fix at first dated no suspension in a topic without groups. An independent test of it found that, with `a-span-without-groups-brings-a-deleted-channel-back`, which `scripts/test` runs.
