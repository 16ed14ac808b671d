# 4627. A topic's quota refused a deletion's closing

**Found by** an independent test. A subject far over a lowered quota of its topic could delete nothing beside a feed, where `38686322` did.

**Cause.** The closing append had only a bounded headroom.

**Fix.** The topic's quota of stored bytes does not bound it, since it creates no channel, and a channel closes once.

**Still open.** A token's quota also covers the events. Lifting it for them would let a subject fill the feed, and lifting it only for the closing would leave deletions half done.

**Test.** `test_a_subject_far_over_a_quota_deletes_beside_a_feed`.
