# An interrupted prune undid an erasure in an outdated backup

**How it showed.** An independent test of the fix of 2137 found it, with the case `an_interrupted_prune_undoes_an_erasure`. `--undelete` brought back an erased channel.

**Cause.** Manifests went oldest first, but an outdated backup depends on earlier ones. A restore of it also passed over an earlier manifest that was damaged.

**Fix.** Outdated backups go first. A manifest that can't be read counts as an erasure's, so it is kept, and the outdated backup's restore is refused.
If the damaged manifest was the only one with a later state, nothing shows that the backup after it is outdated.

**Cost.** None.

**Test.** `stored_archives::an_outdated_backup_is_never_restored_without_the_erasure_before_it`.
