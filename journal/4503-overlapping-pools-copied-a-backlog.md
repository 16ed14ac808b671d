# 4503. Overlapping pools each copied the backlog

**Found by** an independent test. One client joined 230 pools that all covered its 480,000 unread channels. A node grew to 3.9 GiB, and the cluster had hundreds of elections a minute.

**Cause.** Each pool kept up to 4,096 names in every shard, and all unsaved ones beyond that, and no budget counted them. Each new leader began all those sweeps again.

**Fix.** A node has room for one waiting channel for each 4 KiB of `--cache-bytes`. That is shared among the shards that it leads, then among the subjects whose pools have a backlog, and then among those pools.
A sweep's page is a quarter of its pool's share, so the same rule bounds the work that is under way. Unsaved records come a page at a time ([4502](4502-a-page-copied-all-unsaved-records.md)).

An even share for all pools was the first idea. It would have left one busy pool among 256 quiet ones with pages of six channels.

**Cost.** Many pools with backlogs read the index in smaller pages.

**Tests.** `pools_that_overlap_share_the_node_s_room_and_are_still_lent_every_channel`. In `overlapping-pools-copy-a-backlog` the nodes now reach 560 MiB with no election, and the bystander's slowest call takes 0.03 s.
