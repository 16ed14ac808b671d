# Damage in the recent log raised no alert

**Found by** an independent test of monitoring: `a-damaged-log-raises-no-alert`.

**Cause.** The folder is set aside between two brokers, and the second began with empty counters.

**Fix.** The process counts each end for damage, and every later broker adds those to `damaged_replicas`.

**Test.** `another_clusters_folder_with_a_damaged_identity_is_set_aside_and_kept` now requires the count.
