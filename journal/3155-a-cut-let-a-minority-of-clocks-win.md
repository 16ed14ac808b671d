# 3155. A cut let a minority of wrong clocks win

**Found by** an independent test of clocks. Two of five clocks had been an hour fast for ten minutes. Another zone was cut off for 2 s, and the cluster jumped an hour ahead for good. Streams expired early. `a6452b6b` does the same.

**Cause.** A leap was followed once most of the clocks that were heard just then had served their quarantine.

**Fix.** Most of all members' clocks must also have been last heard to show it, or to have followed it. Heartbeats already pass that on.

**Cost.** While half of the members are down and were not heard to show it, a correction is not followed. Times of day then hold by both times, as in the first ten minutes.

**Tests.** `leaps::a_minority_of_wrong_clocks_is_not_followed_while_right_ones_are_cut_off`, and the case `a-lost-zone-lets-a-minority-of-clocks-win`.
