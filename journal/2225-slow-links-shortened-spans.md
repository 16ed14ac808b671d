# 2225. Links that were slow one way shortened spans

**How it showed.** [Entry 683](683-what-slow-links-cannot-tell.md) left it open, and it became an assumption. A leader's clock could lose as much as the links towards it took, and its spans ended so much early.

**Cause.** Its own clock could put the latest bound near the middle of a round trip. That entry proves that no time is right to 400 ms, but not that the error must be early.

**Fix.** The latest bound stays within 350 ms of the latest time that the vote allows. [Entry 681](681-slow-links-hid-a-clock-that-lost.md) had rejected that for being late, which is the lesser harm.
The doubt that messages record then covers such a clock too. With right clocks, [entry 2025](2025-a-slow-clock-hid-messages-from-a-read.md) had already mended reads since a time, so seed 12000009 has lost its excuse.

**Tests.** `a_clock_that_loses_behind_links_that_are_slow_one_way_shortens_no_span` and `drift::a_read_since_a_time_has_what_was_sent_after_it_over_very_slow_links` are strict again.

**Cost.** If a leader's packets take over 300 ms, its spans end late by the excess. The judge allows up to a round trip for that, only in and just after round trips of over 600 ms. Seed 22000703 had needed that already.
A unit test had required the opposite of a reading with a round trip of 1 s. It now allows that lateness until the next timely one.
