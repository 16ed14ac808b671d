# A kill and then a power cut made a new log look damaged

**How it showed.** A store test killed the writer just after it had named the first segment, and cut the power during the next start. The start after that said
"the log is missing". Nothing had been acknowledged, but a single node would have refused to start.

**Cause.** Recovery removed `log/empty` and synced the folder only afterwards. A power cut could keep the removal and lose the segment's name.

**Fix.** Recovery syncs the folder before it removes that file. **Cost.** One more sync, at most once in a disk's life.

**Test.** `log::a_new_log_survives_a_kill_at_any_change_and_then_a_power_cut_at_any_change_of_the_next_start`.

## The attack

These were tried against [300](300-damage-to-the-last-batch.md) to [304](304-public-data-files.md). The other finding is [480](480-set-aside-data-beside-one-copy.md).

| What | Result |
|---|---|
| 32 starts in a row, each cut short by a kill, a power cut or a full disk, with fresh and recycled segments, with and without filler (`log::kills_power_cuts_and_full_disks_…`) | Only the bug above. |
| After such histories, each sector of the newest segment zeroed, unreadable, flipped or cut off, and the file lost | Always damage, or nothing lost. |
| Simulator seeds from 28,000,000, which aim flips, zeros and cuts at headers and at the log's end | No failure. |
| A flipped bit in the identity, which has the secret | The node rebuilds. Its old log can't be read without the secret. |
| An intact record that can't be decoded (`versions::an_intact_record_that_cannot_be_read_…`) | The node stops, and sets nothing aside. |

A sector that goes back to the filler which it held before does pass for a tear. That is a disk that has undone a synced write, which only witnesses can tell.
