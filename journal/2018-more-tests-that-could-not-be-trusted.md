# More tests that could not be trusted

**Found by** fresh seeds, and by the runs that [2014](2014-tests-that-could-not-be-trusted.md) began with.

| Test | Cause | Change |
|---|---|---|
| Seed 6000015032015: a follow outstayed its wait | It was asked at 10.07 s, while the bucket hung, and answered at 10.07 s plus the timeout of 8 s. The faults had ended at 10.29 s, and the judge took the calm to begin 2 s later. | The calm begins when the last hung request has timed out, and lasts as long as before. |
| Seeds 2000026400035 and 2000026000006: a healed cluster takes no calls | The first is the small budget for sessions after splits. The second has the same message, and was not traced. | That budget is fixed. |
| Seed 2000007920023: a channel is not listed | A split took effect 90 ms before the listing, and was still pending in the description. The simulator asked only the parent. | It reads back once no split is pending. |
| Seed 2000012420027: status blames a fault that is not there | Status was right. Node 1 had missed a split, and had no copy of the upper half. The judge knew only of bad disks and moves. | It allows that for a node which had a fault at a split. A first version allowed it for every node with an upper half, which a review found too loose. |
| Seed 16430025: a back-off is not the topic's | It ends about half a second late, beside a drifting clock and cut links. That is probably the doubt that `docs/clocks.md` allows, but it was not traced. | None |
| `a_suspended_name_without_a_channel_is_counted_listed_and_deletable`, once at a load of 200 | Inferred, since 60 more runs passed. Its probe was a suspension of 1 ms, which is counted a little longer. So the probe could be refused for its own sake, before the other shard's count had come. | The probe is deleted when it is taken. |
| TypeScript's "a node that has gone silent is given up", once in the same run | The library sent a second `open`, presumably because the scripted node in the same starved process answered late. The script allowed only one. | It answers each. |
| `more_idle_connections_than_a_node_answers_at_once_do_not_hold_up_a_call`, once at a load of 250 | Its call's timeout raced the starting and joining of 192 threads. | The idle callers trickle, so that none times out, and must all be taken before the call. |
| `a_window_bounds_what_is_in_flight_and_credit_needs_no_commit`, once in that run | Inferred. One node started late, and the session fell silent about 2 s in, when a leader hands over to a shard's first node. A session made by hand does not follow that. | Such sessions wait for that node to lead. |
| The documents' commands with `--bucket` or port 7500 | They were passed over. | They run, against SeaweedFS and against the example's handler. |
| The missed plant of reclaiming that trusts the parent's unread lives | It changes nothing, by the code. A split begins an era in both halves, and `Summary::fate` lets no piece from before the present era go unasked. | None |
| The missed plant of a backup whose leaders go on too early | No call fits into that moment on one machine. | None. The mutant `backup-cuts-nodes-at-different-moments` widens the moment. |
| `reads-at-once` with three shuffled workers | Not found. It gave a verdict in 4 of 4 runs. The node grew by 1.4 to 1.8 GiB, on `a6452b6b` too, where entry 490 had 0.2 to 0.6. | None |
