# 4519. Four bugs that stay open

All were **found by** independent tests, and each case is an expected failure. No fix has been tried for any of them.

| Case | Seen | Cause | What a fix needs |
|---|---|---|---|
| `a-drifting-clock-and-a-dead-node-misdate-messages` | With a clock that loses 8%, 396 of 474 messages were over 400 ms early, by up to 3.1 s. | Two nodes can't tell whose clock is right, so they take in both, and a message gets the earliest bound. | Two nodes can't decide it. Either sends wait for the third node, or a message carries its doubt to the reader, which changes the stored form. |
| `a-quota-charges-another-writer-s-bytes` | 75 s after a subject's only message had gone, 600 KB of its 1 MiB were refused. | A record has one sum for each writer, and takes what leaves from all in proportion. | The writer of each stretch of messages, which changes the stored form. |
| `a-restart-forgets-stored-bytes-beside-many-channels` | Beside 2.4M channels, a subject went from 20.5 to 26.8 MiB of 20. | The former leader's part leaves the totals at once, and the new one's comes at the end of a count. | Totals by shard, or a floor that lasts until every new leader has counted. |
| `an-answered-follow-keeps-a-dead-holder-s-lease` | A lease of 2 s lapsed after 33.2 s. | A follow renews for its whole wait, and no renewal is taken back. | Renewals in steps while it waits, at one more entry for each quarter of a span. |
