# 827. An attack on new groups, limits and mended reads

The fixes of 757, 758 and 807 to 814 were tried at commit 51686a9e, with each node as its own process. Nothing was lost, and no answer was wrong. Two fixes of reads cost more than they should.

## What broke

| What | Before the fix | Without the trigger |
|---|---|---|
| With all disks at 20 ms a read, one page of 300 messages ends as unavailable after 40 s, and causes about 80 handovers. Beyond 15 ms a page no longer pauses ([808](808-a-crawling-disk-kept-its-shards.md)). | Served in 6 s, with no handover | Served in 4 s, at 12 ms |
| On busy disks, a listing with 20 expired channels has not ended after 100 s. Each checkpoint has the page read again ([809](809-a-slow-listing-missed-channels.md)). | 22 s | 22 s, with no expired channel |

The first showed in 2 of 2 runs, and the second in 5 of 5 listings. Nothing in the code ends such a listing when its caller has gone.

## What held

- **Replicas agree.** Four runs on three and five nodes made 17,000 changes of groups, among suspensions, resumes, sends and skips. Nodes were killed, paused, emptied and drained.
  An exact model predicted each channel's cursors and suspensions, and the newest group's unread listing and loans. Two million comparisons found no difference, also with each node down in turn. In two runs no shard ever had a channel.
- **Forgotten eras.** The load of [820](820-an-attack-on-forgotten-eras.md) passed, with 74 `ForgetEras` seen.
- **Limits.** With a node just killed, a limit that was reached or lowered refused every send, and one that was raised or set anew refused none, in 14 rounds.
- **Skips.** The refusal outlasts a detach, a suspension, a change of settings and a failover. If the holder calls `fail` again after its commit, that counts against the next message, which can then be skipped.
- **Reads.** Holds and pools got all 300 messages in order at 12 and 20 ms a read. So did pages, tails and HTTP readers at 12 ms, while a node was killed.
- **Probes.** 21,800 jobs all ended, while loans overran, workers aborted and nodes failed. The cases of these fixes pass, and `turn-freezes-fleet` still parks its turn.

## The changed tests

| Test | Verdict |
|---|---|
| The checker's `may_await_parking` | Stricter. Any back-off used to excuse a missing parking. |
| `a_read_or_a_list_on_a_slow_disk_pauses_and_gives_the_same_in_the_end` | **Weaker.** Its disk takes 14 ms in place of 40, and 10 pauses suffice in place of 30. The range that it left is where the first bug is. |
| `a_long_read_that_makes_progress_is_no_stall_until_it_hangs` | **Weaker.** Its last check, `is_stalled(now + STALL)`, is true in any state, where `has_stalled_read` required that the read was still watched. A waiting read was added, but progress now comes every 50 ms, which is twice as often as a real read pauses. Keep the old case beside the new one. |
| `a_node_that_stops_answers_the_http_request_under_way_and_refuses_later_ones` | Stricter. It has one more reader, and the node must wait 200 ms longer for the slow request. |
| The property tests of eras, and the simulator's model | As strict. They draw and predict the new rules, and still draw the old actions. |
| The rigs of the store and of the hostile tests | As strict. The test of transfers keeps its 40 ms. |
| The pinned bytes of `Full` | As strict, but they changed within format 4. A node refused, as unreadable, a folder of commit d143c8d whose log had that command. |
