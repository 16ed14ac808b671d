# A restored identity stayed public

**How it showed.** After a restore with a wide mode, every user of the machine could read `identity`, and with it the log's secret.

**Cause.** [304](304-public-data-files.md) closed the directories at each start, but the identity lies beside them. `set-aside/` was closed only when something moved there.

**Fix.** Taking the folder's lock closes both. It cost nothing.

**Test.** `folder::a_start_closes_an_identity_that_was_restored_as_public`.
