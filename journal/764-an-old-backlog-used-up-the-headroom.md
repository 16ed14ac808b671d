# An old backlog used up the borrowers' headroom

**How it showed.** An operator limited a topic of turns to 1 MiB while 80 MB were unread, and no turn ended until the limit was raised (`turns-use-up-their-headroom`).
The author of [the bound on borrowers](460-a-borrower-passed-every-limit.md) found it.

**Cause.** The bound counted all that was unread. A backlog from before the limit could fill it, and workers must append before they can commit.

**Fix.** A record counts the unread messages and bytes that its borrowers have added, and the census and the control group sum those bytes for the topic. A borrower is refused only
if the old bound has been reached, and borrowers' own part has also reached 64 MiB or 4,096 messages. While senders' messages are within twice the limit, the bound is thus what it was.

| Option | Why not |
|---|---|
| Only the borrowers' own part counts | A full queue needs two records for each of its messages, which can be far more than 4,096. |
| Each accepted message earns its borrower a few appends | It ends nearly all waiting, but a tiny message would earn several MiB, so the limits on bytes would bound nothing. |
| A share of the 64 MiB for each shard | It needs no sum, but with many shards one answer would fill a share. |

**Tests.** The case now passes. `a_backlog_from_before_a_limit_leaves_a_borrower_its_headroom` has the mutant `old-backlog-uses-up-headroom`, and
`what_borrowers_have_added_counts_until_it_has_been_committed` covers the count.

**Cost.** A record that has a form, an order or a producer has one more byte, and a few more if borrowers have appended to it. The census and the nodes' usage have one more field each.
What is unread can pass an old backlog by the headroom.

**Still open.** Workers' own records can use the headroom up, because answers stay unread behind a queue and a turn may be postponed any number of times. Any bound on them can be reached, so only
[keeping them in another channel](573-turns-and-their-headroom-again.md) would end that. `test_a_turn_goes_on_although_its_workers_have_used_up_their_headroom` is expected to fail.
