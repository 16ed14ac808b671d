# A drill stopped the live cluster

**How it showed.** An independent test of backups found it, with the case `a-drill-stops-the-live-cluster`. Two healthy nodes ended as superseded, and nothing had warned of that.

**Cause.** A restore replaced by default.

**Fix.** It needs `--replace` or `--as-copy`, and says which clusters and nodes will stop.

**Cost.** Scripts need the flag.

**Test.** `restores::a_restore_replaces_a_cluster_only_when_asked_to_and_says_so`.
