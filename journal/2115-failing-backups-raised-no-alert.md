# Backups that never worked raised no alert

**How it showed.** An independent test of backups found it, with the case `failing-backups-raise-no-alert`. Thirty hours after a restore, the age of the last backup was 0.

**Cause.** A restore dropped the date, and the alert leaves out 0.

**Fix.** A restored cluster counts from its backup. `RunnelNoBackup` covers a cluster that has never had one.

**Cost.** Whoever takes no backups must remove that rule.

**Test.** `restores::a_restored_cluster_keeps_its_settings_and_knows_of_its_backup`, and `alerts-test.yaml`.
