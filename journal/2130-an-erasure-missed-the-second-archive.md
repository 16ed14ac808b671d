# After a restore, an erasure did not cover a second archive

**How it showed.** An independent test of restores found it, with the case `an-erased-channel-returns-from-the-second-archive`. The command named both archives, and ended with 0.

**Cause.** Only the archive with the plan knows where the new cluster comes from.

**Fix.** The erasure names the second archive's earlier backups, and ends with 1 (2117).

**Cost.** Those backups must be pruned.

**Test.** The case.
