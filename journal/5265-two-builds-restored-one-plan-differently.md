# 5265. Two builds restored one plan differently

**Found by** an independent test, as `two-builds-restore-one-plan-differently`. A feed's unread events came and went with the leader, while status was healthy.

**Cause.** Since [4563](4563-commands-destroyed-more-than-they-were-told.md) an erasure's names spare the feed, and each node's restore works out anew what they cover. A node that `38686322` had restored lacked channels that the others had.

**Fix.** A plan that has erasures carries the version of those rules, in a field for which `38686322` refuses a plan. This build refuses such a plan without that version. Plans without erasures select alike, and stay good for both.

**Cost.** `38686322` calls the refused plan an earlier release's. Its advice, to make a new plan, is right.

**Tests.** That case, and `a_plan_that_leaves_channels_out_is_only_for_builds_that_leave_out_the_same`.
