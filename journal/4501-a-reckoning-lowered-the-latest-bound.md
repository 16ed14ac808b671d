# 4501. A reckoning lowered the latest bound

**Found by** the property `the_true_time_stays_between_the_bounds`, which drew new cases in every run and so failed the suite now and then.

**Cause.** A node's clock is stepped back by 500 ms during a pause that is long enough to hide that. The node takes the new time for its reckoning, and keeps it when the clock is next seen to jump.
If the only peer's clock is then within 250 ms of that reckoning, the node let its own vote pick the latest bound, as it does for a clock that is right. The bound was 250 ms before the true time.

**Fix.** A reckoning never puts the latest bound below what the vote allows. That only widens the bounds, by at most 250 ms and only while the node's clock is in quarantine, so spans can end that much later then.

**Test.** `the_bounds_hold_after_two_pauses_and_three_steps_of_the_own_clock` was an expected failure, and passes. The property passed 6.4 million new cases.

**Seeds.** `scripts/test` now gives all property tests one seed, and `scripts/nightly properties` draws new ones. A rare find should be reported by the nightly run, and should not stop an unrelated change.
