# 820. An attack on forgotten eras, and on two fixes for full disks

A tester who had not written them attacked [602](602-eras-piled-up.md), [770](770-topics-and-moves-ran-a-full-node-out-of-space.md) and [771](771-a-fast-subject-was-refused.md) with real processes, at commit 5c9a42ae.

## What was found

**A slow listing left out living channels.** This came with 602. A `list` copies the unsaved records when it begins, and settles those copies when the disk answers. If the recount has written them again meanwhile,
they have left the cache, and their era has been forgotten, the copies pass for expired. With 8 ms reads and a small cache, a listing of 22 s had 244 of 500 channels, in 3 of 3 runs. Nothing was lost, and the next listing was right.
With 21 changes instead of 32, or before 602, it had all 500.

**A fast subject was still refused, if another had filled the disk in the same minute.** It is then charged for that minute's writes, although it has deleted them. Up to 18% of its posts were refused.
The cause is that of [772](772-a-slow-filler-hides-behind-a-busy-subject.md), and it is older than 771.

## What held

| Fix | Attack | Result |
|---|---|---|
| 602 | Four runs with 23,000 to 32,000 channels: read, unread, closed, suspended, leased, expired, and with a `ttl`. Each topic had 700 to 1,700 changes of `idle`, `history` or groups. Nodes were killed, paused, emptied and drained, and all crashed at once. One run was at 404661e4. | About 250 `ForgetEras` were seen in the logs. No channel, position, suspension, lease or sampled message went, and no expired channel came back. Listings stayed the same as each node was stopped in turn. |
| 770 | Another program took all room on one of three nodes, or on the four of seven outside the control group, or all but 12 MB on every node. Six clients changed topics for 40 s, and 12 topics were then deleted. | No node stopped, and each deletion took 5.1 s at most. With no byte free on any node, reserves included, nothing was served until room came back, and nothing was lost. |
| 771 | A subject wrote and deleted 30 or 60 MiB a second on a disk that had been filled a minute before. In another run a second subject filled the disk. | None of 11,700 posts was refused, against 50 of 3,900 before. The filler was refused at the same point as before, and a small writer never was. |

## The tests that changed

| Test | Verdict |
|---|---|
| `an_idle_that_gets_longer_and_longer_leaves_few_eras` moved to the simulator. | As strict. It has the same changes and limit, and also checks that no channel goes or comes back. It counts eras at checkpoints, and 602 says what a larger topic can still keep. |
| Two thirds of the seeds keep only one or two eras. | Stricter. It draws no random number, and a third keep the real limit. |
| `a_flood_of_changes_of_topics_leaves_room_on_full_nodes_outside_the_control_group` and `a_fast_subject_is_not_refused_on_a_well_filled_disk_that_gets_no_fuller` | Stricter. Only `should_panic` went. |
| The mutant `room-changes-of-topics-are-not-rationed` | It still turns the whole ration off. |
| The pinned formats and `the_commands_of_an_entry` | They gain the new command and fields. No earlier encoding changed. |
