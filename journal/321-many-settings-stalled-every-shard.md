# 321. Many settings stalled every shard

**How it showed.** A token that administers one topic with 32 groups made its `history` a day longer 300 times. Sends to other topics then took 3 s
(`many-settings-stall-every-shard`).

**Cause.** A longer `history` never outdoes a shorter one, so every change left an era. Each change then compared every pair of eras, group by group, and copied them all, in
every shard and on the engine's thread.

**Fix.** What an era removed from the history is one moment, so the next era can take it over, and changes of `history` leave no eras behind. The rest form a stack in which only
the top is compared, so a change takes constant time on average. The eras are no longer copied. A record passes quickly through an era with the same groups, and a recount takes smaller pages if there are many eras.

**Tests.** `a_history_that_gets_longer_and_longer_leaves_two_eras`, with the mutant `channel-eras-pile-up-with-history`. `forgetting_eras_changes_no_record` shows that records come out as before.

**Cost.** A recount is slower in a topic with more than 16 eras. No format has changed.

**What is left.** An `idle` that gets longer again and again, and each new group that outlasts the next change, still leave an era of up to 200 bytes each. A checkpoint stores them all, and
a record that has missed them goes through them once. They cannot be merged exactly: whether an era expired a channel depends on whether its suspension had ended by then.
