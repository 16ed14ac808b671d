# A backup had a topic's deletion without the sends before it

**How it showed.** An independent test of backups found it, with the case `a-backup-has-a-later-topic-deletion`. Messages that were moved to another topic during a backup were in neither.

**Cause.** The command took newer descriptions while it waited for the checkpoints, after the leaders had gone on.

**Fix.** It asks for none after the pause.

**Cost.** None.

**Test.** `lineages::a_backup_has_no_topic_s_deletion_without_the_send_before_it`.
