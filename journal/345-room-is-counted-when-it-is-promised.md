# Room is counted when it is promised

## How it showed

- `consuming-wedges-full-disks`: after `DISK_FULL`, attaches and commits took the disks to zero. Deletions freed nothing, even after a restart.
- `records-grow-when-full`: closes with a long `order` grew the index until it could not be merged. Two nodes exited at 255 tables, and at every restart.
- `checkpoint-outgrows-disk`: adding 31 groups made one checkpoint larger than the disk, and sends stayed refused after the topic's deletion.

## The cause

Room was judged by what the log had taken. But a call also binds the next checkpoint, which writes the channel's name once for each group: up to 9 KB for
a call of 300 bytes. And the ration never reached zero. Three more faults kept the room from coming back. A checkpoint waited for room while it held the lock
that reclaiming needs. A merge could not use the room that was kept for it, since it spared 128 MiB beside the reserve, and it was not tried again when its input had become
garbage. Only the scrub found a deleted topic's entries, which takes hours.

## The fix

One rule, in `host/room.rs`: what accepted calls will add to the index is the node's debt, and no floor counts it as free. When the headroom above the last floor
has gone, only deletes and calls that write no record are logged. A recount goes in pages that fit, and waits while calls are rationed. A close that would lengthen its record
is refused like any other call that stores something. The store waits for room without its lock, lets a merge use the reserve, retries merges, ends the log's segment early, and
looks for garbage at once when the disk is nearly full. A checkpoint no longer removes unread keys of groups that the index has never had.

The fix exposed a race: free room that was measured while the reserve was being released could be zero, and a commit was then refused. The two now share a lock.

Merging only the newest small tables would have made a node independent of the room for a merge, but `lsm-tree` does not let another crate choose a merge's tables.

## The tests

`index_room::` in the simulator, `ledger::tests`, `full_index::a_merge_that_did_not_fit_is_tried_again_when_its_input_may_have_become_garbage`, and the store's
`a_nearly_full_disk_has_its_index_swept_without_waiting_for_the_scrub`. `reproductions/run few-records-grow-when-full` is a short form of the slow case.

## What it cost

- Attaches and commits are refused when the headroom has gone, which includes the last part of a large merge on a full disk. If another program leaves a node only its reserve,
  and its index has 96 MiB or more, a shard that needs that node takes only deletes.
- On full disks, calls on a topic with many groups get a smaller ration: in one run each of the first case, 15,935 calls were taken, where 55,862 had filled the disks.
- A group that is added to a topic while its disks are full is not found by pools until there is room.
- Applying refuses one more kind of close, so all replicas need this rule. No format has changed.
- Each call costs the leader one more look at its topic, and each replica two sums. That was not measured.
- Sends resume only after a sweep of the index. With four times as many runnable threads as cores, that took 12 s, once the thread had [its normal priority](510-a-busy-host-kept-disks-full.md).
