# Replacing founders split shards for good

**Found by** an independent test of splits: `replacing-nodes-splits-shards`.

**Cause.** Idle shards split once a cluster has twice its founders, and only the founders that were still members were counted.

**Fix.** The description records their number. A cluster of an earlier format takes the highest id among its remaining founders, once. The ids alone would not do, since the last founder may go first.

**Test.** `control::tests::a_cluster_whose_founders_have_been_replaced_has_not_grown`. It costs a new field.
