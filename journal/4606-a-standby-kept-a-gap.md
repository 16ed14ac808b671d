# 4606. A standby kept a gap, or lacked results

**Found by** an independent test. A copy that expired during a wait got only the later turns. A follower that could only read committed turns without their results.

**Cause.** The follower trusted for 30 minutes that the standby had what it gave, and ignored `lacks_results`.

**Fix.** A line names the turn that it follows. Without that the import fails, and the next try gives the whole conversation, a second later. A follower that is denied a result ends with `FORBIDDEN`.

**Test.** `test_a_gap_is_filled`, and `test_a_follower_that_may_not_read_results_commits_nothing`.
