# The attack on the fixes for slow and full disks

This is a second reader's check of 580 to 597. It found [670](670-filler-that-kept-a-disk-slow.md), [671](671-an-operator-behind-a-fleet.md) and [672](672-changes-of-topics-took-the-last-room.md), and no lost data.

## Tests that those fixes changed

| Test | Verdict |
|---|---|
| The judge took any delivered probe as proof of a majority ([596](596-seeds-and-scripts-that-were-wrong.md)). | Too loose: a shard that served without a majority excused itself for ever. A probe now counts only within 1 s of a change of the faults (`judge.rs`). Seed 12450327 at b01cabf fails with the first judge, and passes with this one. |
| A seed with repairs went on if the node had any transfer. | Too loose: one of another shard excused damage that nobody found, even in the index. The damaged message must now be intact in a new place. Seed 13451515 at b01cabf passes with that. |
| `a_single_node_commits_nothing_alone_…` sends no message first. | As strict. Its assertions are the same, and it still kills its mutant. |
| `setting_aside_leaves_a_blank_folder_…` writes a note. | Justified. It had required the very deletion that was the bug of [580](580-set-aside-data-of-unknown-origin.md), and a new test requires the opposite. |
| `delete-without-headroom` is unchanged, but the command now repeats a refused delete. | Looser in effect: its one try may now include 10 s of refusals. It also held, in one run, with the command of c64e799, which does not repeat. The case [now calls once](726-a-second-reading-of-changed-tests.md), through the library. |

## Tried in vain

| What | Result |
|---|---|
| Power cuts and full disks at each of a log's first 60 changes, with slow syncs and batches of up to 900 KB, and then a flipped bit in the last batch (`log::crashes_and_full_disks_while_syncs_are_slow_…`) | Never damage, and the flip is always noticed. |
| `last-write-damaged` and `forged-log-header` | Both hold. |
| All 64 sets of one-way cuts among three nodes, before or after any one disk hangs or takes 300 or 900 ms for a sync | Whenever two nodes with working disks reached each other, a send succeeded. In 13 of the 384 runs with 300 ms, the shard still had two or three elections in 10 s. |
| The witness model, with 10,000 histories of each kind from seed 6,700,000 | No failure. |
| 1,170 fresh seeds with aimed damage, small disks, second faults and lasting faults | One failure, which is [674](674-slow-links-twice-in-a-row.md). |
| Loans whose ends wait for room while their channels or their topic are deleted (`index_room::the_ends_of_loans_that_wait_for_room_…`) | No harm. |
| A retry after its session was replaced, by reading | The new session has another id, so the client ends the call as unknown. No call is proposed behind the `Forget`. |
| Old news of a voter's copy ([586](586-a-full-node-restarted.md)) across changes of members, by reading | An entry after the last change was committed by the present voters, or by those just before. If the full replica lacks it, two others have synced it either way. |
