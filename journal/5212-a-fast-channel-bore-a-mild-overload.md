# A fast channel bore a mild overload, and nothing was refused

**Found by** a measurement, in which a delivered message had waited 7.6 s ([5033](5033-a-slow-disk-never-said-slow-down.md)).

**Cause.** Channels take turns, so the fastest get all of the backlog. The sum of unanswered calls then grows too slowly to set five records, while one channel's wait grows fast. A model of that in the client's tests shows it.
That it caused the 7.6 s is inferred: that run was not repeated.

**Fix.** The longest channel's queue is a second sign. Once it has set five records, sends that have waited 2.5 s are refused. A burst, a writer, and a sender that bounds each channel's sends set no such records.

**Cost.** A sender that bounds only its sum is now refused too, if its sends gather in one channel and wait there for 2.5 s.

**Not bounded.** A send that has left the client waits for its answer, and one that is refused for a share is repeated until its deadline. A strict 3 s would have to refuse bursts, which the manual allows.

**Test.** `a_mild_overload_that_one_fast_channel_bears_keeps_no_send_waiting_for_three_seconds`. Its first form, with an overload of 10%, passed without the fix too.
