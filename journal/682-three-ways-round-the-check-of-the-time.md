# Three ways round the check of the time

**A short jump.** When both clocks of a leader jumped by less than a second, its bounds still counted as checked. The log ran up to 830 ms ahead, and whatever was due in that time ended early.
After a gap of over 450 ms between two turns, the log's time and new calls now wait for a timely reading from a peer, as they did after a second.
The test is `drift::a_leader_whose_two_clocks_jump_less_than_a_second_together_stamps_nothing_with_that_time`, with the mutant `clock-short-jump-reaches-the-log`.

**An echo.** In seed 16100311 the log ran over 400 ms ahead with one drifting clock among three. A node restarted twice, took its bounds from the drifting node each time, and found its own wall clock just outside them.
It then voted with a reckoning that was a copy of those bounds, so the drifting clock had two votes. A starting node now keeps the reckoning that it has, if that is near the bounds that it takes.
The test is `a_node_that_restarts_in_quarantine_does_not_vote_with_the_time_of_the_peer_that_it_starts_from`, with the mutant `clock-restart-echoes-a-peer`.

**A late seal.** This was found by reading. A call could be taken in the last moment in which the bounds were checked, and its entry sealed just afterwards. The entry then had the time of the last vote,
a second earlier, and no doubt. An entry that is sealed while the bounds are not settled now counts spans from the latest bound as it was when they last were.
The test is `an_entry_that_is_sealed_after_the_check_has_run_out_counts_spans_from_when_its_calls_were_taken`, with the mutant `clock-late-seal-forgets-doubt`.

**Cost.** After a stall of 450 ms to a second, calls wait for one exchange of heartbeats. No format has changed.
