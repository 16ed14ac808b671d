# A probe passed a node that confirmed no writes

**How it showed.** A tester of the operator's tools killed two of three nodes, in `misleading-exit-statuses`. `node status --check` printed `short of witnesses` for the third, and ended with status 0.

**Cause.** The words took the witnesses into account, and the status did not.

**Fix.** The check fails for such a node, as `cluster wait` already did. `/readyz` is unchanged, since it must not fail for another node's fault. It cost nothing.

**Test.** `status_names_the_shards_whose_majority_lacks_witnesses`, with the mutant `cli-check-ignores-witnesses`.
