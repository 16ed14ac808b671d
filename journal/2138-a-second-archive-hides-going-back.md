# A second archive hides that folders were put back (open)

**How it showed.** An independent test of the fixes of backups found it, with the case `a-second-archive-hides-going-back`. A restore had 0 of 8 channels that nobody had deleted.

**Cause.** Going back is told by the cluster's one date of its last backup (2104), which a backup to the first archive renews.

**Fix.** None yet. A random branch in the description, which a backup draws anew when it finds that the cluster has gone back, would tell every archive. That needs a new field and command, and has not been tried.

**Test.** The case, which is expected to fail.
