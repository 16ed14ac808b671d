# Messages that had gone still counted towards a limit

**How it showed.** The author of [790](790-a-shorter-history-kept-old-messages.md) left it open. In a topic without groups, a shorter `history` took old messages, but sends were still refused for their bytes.

**Cause.** A split left all of a stamp's bytes with its later part, since their division was not known.

**Fix.** In a topic that has `max_unread_bytes` and no groups, the leader reads the part that it splits off, and `Restamp` carries its size. If a message cannot be read, the bytes stay as before.

| Option | Why not |
|---|---|
| Divide the bytes by the number of messages | The count would be too low wherever the old messages are the small ones, and it is promised to be exact. |
| Measure in every topic | Every shortening would read all that it removes, or an index entry for every eight messages. Old messages would stay, and the call would wait, for a count that most topics never use. |

**Cost.** `Restamp` has two more numbers. In such a topic, a change of `history` reads each channel that it splits once, and is answered that much later. [That now takes 2 s at most](1043-measuring-kept-old-messages.md).

**Still open.** A topic that gets the limit or loses its last group only after the change has not been measured. Its old bytes count until the later part has gone too, which takes up to the new `history`.

**Tests.** `history::messages_that_a_shorter_history_has_taken_count_towards_no_limit`, with the mutant `history-split-keeps-its-bytes`, and `a_channel_that_is_split_twice_counts_exactly_what_it_still_holds`.
`messages_that_a_shorter_history_has_taken_count_towards_no_later_limit` is expected to fail.
