# Slow links hid a clock that had lost time

**How it showed.** Over round trips of 2 s, a leader's wall clock lost 8% for some seconds. A suspension's resume time was then 750 ms early, and so was the start of every other span.

**Cause.** A peer's reading is blurred by the whole round trip. Within that blur the leader's own clock picked the latest bound, so one wrong clock decided alone.

**Fix.** A node's own clock may put the latest bound no more than 250 ms below the middle of the blur. Over links that are as slow both ways, the middle is the true time.

**What failed.** The first fix kept the latest bound within 350 ms of the blur's late end, which is safe over any link. But with right clocks it made everything late by most of a link's delay.
In seed 12000018 a back-off was then a second late, which breaks a promise with no faulty clock at all.

**Test.** `drift::a_clock_that_has_lost_less_than_slow_links_can_show_shortens_no_suspension`, with the mutant `clock-slow-links-hide-a-loss`.

**Cost.** If a leader's packets take longer than those to it, its spans begin late by half the difference, less 250 ms. The opposite case stays open ([683](683-what-slow-links-cannot-tell.md)).
