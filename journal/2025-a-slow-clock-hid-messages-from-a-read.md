# One slow clock hid messages from a read since a time

**Found by** an independent test of clocks: `one-slow-clock-hides-messages-from-a-read`.

**Cause.** Two nodes whose clocks disagree date messages by the earlier one. The read compared those dates with the caller's time as they were, and left out 5 of 8 later messages.

**Fix.** An entry whose messages were dated in doubt says so, and the summary keeps up to 16 such periods. Within one, a read begins earlier by the doubt, less the 250 ms by which right clocks may differ.

**Rejected.** `Summary::earliest_for` knows when a doubt ended, but not when it began. One doubt of an hour would have widened every read of older history for good.
To give the old command a new effect would make replicas differ, since they replay from different checkpoints. A refusal would last for as long as the messages are held.

**Tests.** `drift::a_read_since_a_time_leaves_out_nothing_that_a_slow_clock_has_dated_early`, and that of `early_dates.rs`.

**Cost.** A new command and a new field. If the wrong clock was the fast one, such a read gives older messages, by up to the doubt. Messages that earlier builds dated early stay as they are.
