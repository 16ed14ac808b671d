# A new pool lent the newest channels first

**How it showed.** A tester of the broker's core found it. Jobs were sent as c, b, a, z, y, x, and after a failover they were lent as z, y, x, a, b, c.

**Cause.** A new pool queued channels as its first sweep met them: the unsaved records first, and then the index by name.

**Fix.** Until that sweep ends or the queue is full, channels are queued by `Record::waits_since`. That is the time of the last commit or attach if nothing has been sent since, and otherwise of the oldest unread message.
The pool makes no offer meanwhile, for up to 200 ms.

**Cost.** A new pool's first offer waits for the first pages of the index.

**Tests.** `pool-lends-the-newest-first` passes. `a_new_pool_lends_channels_in_the_order_in_which_they_became_lendable` has the mutant `pool-first-sweep-not-sorted`.

**What is left.** A record has one time for all activity. A send hides the last loan, another group's commit passes for one, and a pause that has ended leaves no trace. Such a channel is out of its place once,
and nothing starves. `a_channel_that_gets_a_message_after_its_turn_stays_at_the_back_through_a_failover` was expected to fail. Going by the latest activity instead puts a channel last for each message that it gets.
An exact order needs one more time in every stored cursor, which [968](968-many-pools-starved-a-channel.md) has added.
