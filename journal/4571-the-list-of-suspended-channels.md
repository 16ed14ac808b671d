# The list of suspended channels

**Found by** an independent test in a browser.

| What was seen | Cause | Fix |
|---|---|---|
| From 40,000 channels on, the list and other people's searches got 429. | Answers of the last second counted against the limit of open questions. | Only open ones count. The pages of a walk also queue apart from other calls. |
| 121 waiting turns hid every suspension. | The walk ended at 50 rows. | Rows that may be waits come last and end no walk, and the list can be extended. |
| A fresh suspension was missing for 6 s. | Topics and nodes were passed over by an old count. | The first walk reads everything. |
| The audit log lacked a suspension's length. | | The console's and the leader's lines have it. |

Among a million channels on three nodes, the list took 19 s in Chromium, without an error. Another operator's look at a channel took 10 ms before and 16 ms meanwhile at the median, and at most 54 ms.
That was a development build on four cores, at a load of 55 on 32 cores.

**Cost.** A walk reads a topic's names on every node, and the first one reads all topics. It is repeated only after as long as it has taken.

**Tests.** `only_open_questions_keep_another_out`, and `test_waiting_turns_push_no_suspension_out_of_the_list` in a browser.
