# Nodes gave their copies up for an outdated or a damaged one

**Found by** an independent test of [2045](2045-a-damaged-node-vouched-for-its-copies.md): `damaged-nodes-set-everything-aside-for-an-outdated-copy` and `a-full-node-discards-its-copy-for-a-damaged-one`.

**How it showed.** Two nodes had kept damaged indexes. When the third returned, far behind, both set everything aside. In the other case, a full node discarded its copy while the only other running one was marked as damaged.

**Cause.** A damaged node asked who had a copy, and not how far that reached. And only the answer to that question knew of the mark. 2045 made the first likelier, since neither node could be repaired from the other any more.

**Fix.** A copy counts only if its log reaches what the asker had applied. That includes shards in which the asker votes although it is called joining. The broker now has the mark, and reports no marked copy as whole.

**Tests.** `a_copy_counts_only_if_it_has_all_that_this_node_had_applied_even_as_a_joining_one` and `nobody_may_discard_a_copy_for_one_whose_index_is_in_doubt`.

**Still open.** In the first case the shards still stop. That is a regression: before 2045 it healed in 3 of 3 runs. The case was briefly changed to allow the outage, which an independent check refused. Each node meets its damage in a merge just after it has opened its folder, so neither can feed the third.
