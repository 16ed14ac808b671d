# Open: what slow links cannot tell

**How it shows.** At round trips of 930 ms, a leader whose wall clock gains gives a suspension a resume time that is about 500 ms late. At round trips of 2 s, with right clocks, a message's time is about 900 ms early,
so a read with `since_ms` leaves out a message that was sent just after that time (seed 22000390). And if only the links towards a leader are slow, its clock can lose as much as their delay
unseen, and spans that begin then end that much early. In the simulator such a leader had handed its shard over by then, so that test is of the clock alone.

**Why no fix is possible.** A node can measure a round trip, but not how it divides between the two ways. Take a run with right clocks, in which each way takes 1 s. In a second run the leader's clocks are 900 ms ahead,
its packets take 1.9 s, and those to it take 0.1 s. In a third they are 900 ms behind, and the delays are the other way round. Every reading is the same in all three, and none has more than one faulty node.
The true times are 1.8 s apart, so no time is within 400 ms of them all. That holds for any round trip above 800 ms.

All that can be chosen is which run is wrong. The log keeps to the early end. Spans count from the leader's own clock, or from the middle if that is much later. To count them from the late end would end nothing early,
but made right clocks break a promise ([681](681-slow-links-hid-a-clock-that-lost.md)). A message could be given a time from the middle, which
would be right over even links. But a read searches by those times, so they must never go back, and the next leader knows only the log's time. It would also only move the error to uneven links.

**Tests.** `drift::a_clock_that_gains_over_slow_links_lengthens_no_suspension`, `a_clock_that_loses_behind_links_that_are_slow_one_way_shortens_no_suspension` and `a_read_since_a_time_has_what_was_sent_after_it_over_very_slow_links` are expected to fail.

**Seed 20720127** once failed with "the log's time is behind" by 1.39 s, just after links of 1.39 s each way. That is what keeping to the early end gives. The seed plays another story now, and passes.
In a script with those links, a message's time was over 1 s early just after they ended, while suspensions were right to 2 ms (`a_suspension_that_begins_just_after_very_slow_links_is_not_shortened`).
The simulator's audit still requires the log's time to be within 800 ms at an append or a lease, so other seeds with such links can fail in the same way.
