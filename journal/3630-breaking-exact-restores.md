# 3630. Breaking the exact restore

The designs of [3400](3400-a-restore-gives-its-backup.md) and [3401](3401-a-restore-names-what-it-replaces.md) were read, and their pages followed with real processes. No restore lost a channel. These broke:

| Found | Rule now |
|---|---|
| A mirror that deletes nothing, as `rsync` makes it, had backups that the original had pruned before an erasure. The record did not list them, so they restored the erased channels. | A record covers every lower number. The list was there because numbers could be used again, so a new backup now counts above the records too. |
| `cluster erase --topic chat` left a conversation's answers in `chat.output` of older backups, and `channel purge --topic chat` left them in the cluster. | A topic of turns includes its outputs. |
| A named conversation's name returned in its folder's index. | A restore leaves that index out. A list does not trust a missing index, and builds a new one. Rewriting its records would have put the format of turns into the archive. |
| `--channel alice/` and a mistyped `--topic` succeeded, and left nothing out. | Both are refused. A mistyped prefix can't be told from a user whom no backup has. |
| A salvage asked for no archive if the cluster had only backups of folders, or its survivors had missed the first backup. Under fast clocks a restore could then give out lower fencing tokens. | A salvage always needs `--archive` or `--ignore-backups`. That costs a cluster without backups one flag. Asking for `--above` in each restore of a backup of folders would have cost more. |

**Changed tests.** The drawn histories now require exact equality, which is stricter than before. The reversed and deleted tests judged only the inference that has gone.
The harnesses' default of an unknown id with `--above 0` skips the new refusal, as the old `--replace` did, and `successions::` and the drawn histories name real ids. None had to be made stricter.
The test of a salvage's record now uses a backup of folders, and that of format 6's erasure runs on format 7's too, with both archives.
