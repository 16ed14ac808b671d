# A restore forgot `erase_within`

**How it showed.** An independent test of backups found it, with the case `restore-forgets-erase-within`. It went from 10 s back to 24 hours.

**Cause.** `refound` took the default for every field that it did not list.

**Fix.** It names every field, so a new one does not compile until somebody has decided.

**Cost.** None.

**Test.** `restores::a_restored_cluster_keeps_its_settings_and_knows_of_its_backup`.
