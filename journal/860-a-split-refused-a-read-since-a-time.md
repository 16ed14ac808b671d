# 860. A split stamp refused a read that would have missed nothing

**How it showed.** A tester of the fix in [790](790-a-shorter-history-kept-old-messages.md) shortened `history`, and read since a time after the channel's last message that had gone.
The read got `NOT_HELD`, while the same read in a topic whose `history` had never changed was answered (`split-refuses-a-read-since`). That fix had caused it.

**Cause.** The new stamp had the end of a period as its time. Once a stamp has aged, its time is all that says when the last message to go was sent.

**Fix.** After the search for the boundary, the leader reads the message ahead of it, and logs that message's own time. If that read fails, it logs the end of the period.

**Cost.** A split takes two reads instead of one, so the pass is slower.

**Tests.** `history::a_split_refuses_no_read_since_a_time_that_would_miss_nothing`, with the mutant `history-split-has-the-boundarys-time`.
