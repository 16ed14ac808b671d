# 3152. The first node to follow a leap left its majority

**Found by** an independent test of clocks ([2511](2511-two-corrections-of-slow-clocks.md)). Three of five slow clocks were set right, and most shards stayed behind after the ten minutes.

**Cause.** A node that has followed a leap trusts its clock again. The others counted only clocks that were distrusted, and so found two of five.

**Fix.** A trusted clock outside the bounds counts too, if it agrees with one that has served its quarantine.

**Still open.** A node votes only with its witnesses and the nodes that share its shards. Of seven nodes with few shards, one may hear only a minority of corrected clocks: `a_node_follows_the_leap_of_a_majority_that_it_does_not_hear`.
If it took a peer's word, the slow clocks nearby would outvote it again. To bar clocks that show less than a followed time would stop a cluster that reboots after a false leap. To go on widening that node's reads would have no end if its clocks were later slewed. A fix needs a vote among all members.

**Tests.** `a_peer_that_has_already_followed_a_leap_still_counts_for_it`, and the case `a-bare-majority-s-leap-ahead-is-not-followed`. The simulator does not hit this race, so `leaps::every_node_follows_the_leap_of_a_bare_majority` passes without the fix too.
