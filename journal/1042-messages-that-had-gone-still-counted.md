# Messages that had gone still counted towards a limit

**How it showed.** The author of [790](790-a-shorter-history-kept-old-messages.md) left it open. In a topic without groups, a shorter `history` took old messages, but sends were still refused for their bytes.

**Cause.** A split left all of a stamp's bytes with its later part, since their division was not known.

**First fix.** In a topic that had `max_unread_bytes` and no groups, the leader read the part that it split off, and `Restamp` carried its size. That was so slow that it [had to be cut short](1043-measuring-kept-old-messages.md),
and it missed a topic that got the limit or lost its last group only afterwards.

**Fix.** Every split is measured, in every topic, and without a limit on the time. `Job::Measure` adds up the messages' lengths from the index, and reads no message.

| Option | Why not |
|---|---|
| Divide the bytes by the number of messages | The count would be too low wherever the old messages are the small ones, and it is promised to be exact. |
| Measure when a topic gets the limit | It needs another pass, and a command that corrects a stamp which is not being split. |

**Cost.** `Restamp` has two more numbers. A change of `history` looks up an index entry for every eight messages that it splits off, or for each one that has been moved, and is answered that much later.
Old messages stay, and other topics' passes in that shard wait, until a page of channels has been measured. On a heavily loaded machine with 32 cores, in one run each of the debug build,
`MESSAGES=3000000 LIMIT_MIB=0 reproductions/run measuring-keeps-old-messages` was answered after 4.5 s, and after 2.6 s with `READ_US=0`. The case's usual 100,000 messages took 0.2 s.

**Tests.** In `history`: `messages_that_a_shorter_history_has_taken_count_towards_no_limit`, with the mutant `history-split-keeps-its-bytes`, and `messages_that_a_shorter_history_has_taken_count_towards_no_later_limit`,
which was expected to fail. `a_split_of_very_many_messages_is_counted_exactly_once_the_last_group_has_gone` takes two jobs. `a_channel_that_is_split_twice_counts_exactly_what_it_still_holds` caught a first version
that did not look for moved messages, which is now the mutant `history-moved-messages-are-not-measured`.
