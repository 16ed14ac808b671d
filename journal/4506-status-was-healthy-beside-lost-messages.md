# 4506. Status was healthy beside lost messages

**Found by** an independent test. One flipped bit took 1,024 messages of a single node, and `healthy` stayed true.

**Cause.** The diagnosis knew damage only as a repair that was under way. It had no problem for missing messages, nor for an only copy that cannot be repaired.

**Fix.** Both are now the cause `damage`, with the node's own words as the remedy.

**Tests.** `a_node_that_has_lost_data_is_named_although_its_shards_serve`, and the case `status-is-healthy-beside-lost-messages`.

**A fault of this fix** was that `cluster wait` then never ended after a restore with `--accept-data-loss`, so such a cluster could not be upgraded by the manual. A rerun of `a-bad-sector-in-an-archive-stops-every-restore` showed it.
The command now passes over a loss, which `a_damaged_message_or_folder_is_made_up_for_by_another_replica_or_else_reported` checks.
