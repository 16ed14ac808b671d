# One unreadable manifest stops an archive (open)

**How it showed.** An independent test of the fixes of backups found it, with the case `one-unreadable-old-manifest-stops-all-backups`. Backups, checks and restores all ended with 1, and named the file.

**Cause.** Every command reads all manifests, and only damage is passed over.

**Fix.** None yet. An error that may pass must not count as damage, since a prune would act on that.

**Test.** The case, which is expected to fail.
