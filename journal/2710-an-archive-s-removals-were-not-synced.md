# An archive's removals were not synced

**How it showed.** An independent test of the operator's tools cut the power after a prune. A pruned backup came back without the erasure after it. A cut during a restore left a claim of zeros, and the repeat was refused.

**Cause.** A prune removes manifests in order, but nothing made that order durable. Any text passed for a claim.

**Fix.** Each removal of files syncs their folders, and so does the end of a restore. A claim must be a number.

**Tests.** The case `a-power-cut-after-a-prune-undoes-an-erasure`, and `restores::a_restore_whose_claim_was_torn_can_be_run_again`.
