# 2224. Clocks that were set forward hid messages from a read

**How it showed.** An independent test of clocks set slow clocks right. For ten minutes, a read since a time left out every new message.

**Cause.** The cluster takes the correction for a leap, and its bounds leave no doubt, so [entry 2025](2025-a-slow-clock-hid-messages-from-a-read.md) noted nothing.

**Fix.** While most wall clocks are ahead, an entry with messages notes by how much, and a read begins as much earlier among those messages. The check for history that has gone uses that time too.
If the clocks come back, the leader logs that, and those periods are dropped. They have a list of their own, or a false leap of a day would widen every read for a day.

**Tests.** `leaps::a_read_since_a_time_goes_by_clocks_that_were_set_forward_unless_they_came_back`, and the case `clocks-set-forward-hide-messages-from-a-read`.
That case also required a suspension to end on time by the new clocks. A false leap gives the same readings, and must end none early, so it now allows a late end.

**Cost.** During a false leap ahead, a read since a time may give older messages, back to the leap's start. Two new commands and a stored field.
